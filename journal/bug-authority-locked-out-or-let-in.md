# The authority locked out rightful holders, and missed some that it revoked

Found by the independent test of certificates.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After the CA's file was restored, `pki revoke` succeeded, and the operator's renewed certificate went on working | Only serials on record were listed | A name's serials share a beginning, its family, which is listed too. The command first learns of later revocations from the ledger | `TestARevocationEndsCertificatesThatARestoredAuthorityNeverSaw` |
| A token outlived the CA | Only the client checked its digest | The second step drops every token | `TestATokenEndsWithTheCAThatMadeIt` |
| `pki allow` took `default` away, and the node's work was killed at its next link | It added to an empty list, which stood for `default` | That is named first | `TestANodeThatIsAllowedAPoolGetsANewCertificateOnce`, which had expected the bug |
| `pki enrol` kept a dead certificate | A refusal in the handshake looked like an outage | It looks for the authority's alert | `TestEnrollingAgainReplacesACertificateThatTheHandshakeRefuses` |
| A rotation locked out the second holder of a name | One stage for each name | One for each enrolment | `TestARotationWaitsForEveryHolderOfAName` |
| A full disk used up a holder's renewals | It asked before it knew that it could write | It writes 32 KiB first | `TestAFullDiskUsesUpNoRenewal` |

The independent test of this fix found that a restored authority gave a revoked family out again, to a name that it had no record of. It now notes each family that the ledger lists
(`TestARestoredAuthorityGivesNoFamilyThatIsRevoked`). Revoking such a name is still refused, so that a mistyped one is too, and the error says what to do.

Not taken: listing a name and a time. Every part's check, the ledger's entry and the API would have changed, and a clock would have decided. A family has the form of a serial,
so parts of 0.2.0 pass it on.

**Cost.** A revocation takes one more of the 50,000 entries. An enrolment that was abandoned holds up a rotation until it expires, or `--force`. Certificates from before the upgrade have no
family and no enrolment, so each of the two fixes holds for a holder once it has renewed, or enrolled again.
A holder that renewed after the backup is still refused its next renewal, by name, and must enrol again.
