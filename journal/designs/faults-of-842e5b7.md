# The faults of 842e5b7, and the test for each

Each test was seen to fail: on the parent of its fix where that is given, and otherwise on c46988f with the fix taken out. Most of these tests can't be compiled against 842e5b7.

| Fault | Test | Without the fix |
| --- | --- | --- |
| A task loses a process to the kernel | `TestATaskThatLosesAProcessToTheKernelNeitherSucceedsNorHangs` | It exits 0, and a pool of workers hangs |
| An id means another task | `TestNoIDIsUsedAgainAfterAFolderIsLostOrRestored` | Ids 1 and 2 come again |
| Two pools share a folder | `TestAFolderServesOneSchedulerOfOnePool` | The second pool opens it |
| A key with another spec | `TestAKeyNamesOneSpecOfOneOwner` | No error |
| A key is forgotten early | `TestKeysAreKeptForADayHoweverManyTasksEnd` | It is gone within the day |
| An argument is not UTF-8 | `TestRunLogsAndTaskThroughARealScheduler` | It is submitted |
| Lists and labels as typed | `TestSettingsAreReadAsPeopleTypeThem` | 758d2ab^: the key `" team"` |
| Units, days and CSVs | `TestAPolicyIsReadAsPeopleTypeIt`, `TestARuleIsReadAsPeopleTypeIt`, `TestTaskListsAreReadAsSpreadsheetsSaveThem` | 758d2ab^: refused |
| Java can't see its limit | `TestJavaSizesItsHeapToTheRequest` | A heap of 30 GiB |
| A file with no name; a terminal | `TestFilesWithNoNameCountAsScratch`, `TestAContainerCanOpenATerminal` | It runs on; it fails |
| Cloned machines | `TestOfTwoClonesTheFirstKeepsTheName` | The second is let in |
| A torn file of the agent's | `TestAnAgentStartsWhicheverOfItsFilesIsTorn` | It does not start |
| The queue's folder is lost or cut | `TestALostOrOldFolderRaisesTheAlarm`, `TestALoneSchedulerDoesNotStartOnPartOfItsFolder` | No alarm; it starts with 0 of 22 tasks |
| The same, with three | `TestEachTaskRunsOnceWhileEachLeaderLosesItsDiskOrGetsAnOldOne` | With tasks left out of the log, they are lost |
| The ledger's disks are put back | `TestALedgerPutBackFromASnapshotIsNoticed`, `TestWhenTheLedgerGoesBack` | Unnoticed, and no work starts |
| Many shapes | `TestWhatAPlacementLooksAtDoesNotGrowWithTheShapes` | 30,000 are scanned |
| A slow takeover | `TestAStandbyReadsNothingWhenItTakesOver` | It reads the database |
| A restart reads every spec | `TestARestartReadsNoSpecAndNeedsNoRoom` | All are in memory |
| Batch has the node's network and sockets | `TestBatchHasAWayOutAndNoWayIntoItsNode` | It takes the service's port; it reaches the socket |
| The kubeconfig | `TestABareCommandCannotReadTheKubeconfigOrItsKeyEvenOnceTheyAreReplaced` | It is read |
| Only operators submit | `TestASubmitterSeesAndCancelsOnlyItsOwnTasks` | It reaches another's task |
| A node picks its pool | `TestANodeJoinsOnlyAPoolThatItsCertificateNames`, `TestAnUpgradedClusterKeepsEachNodeToThePoolThatItHad` | It is let in |
| The stop switch needs room in the policy | `TestTheStopSwitchWorksWithAFullPolicyAnd20000DrainedNodes` | The drains pass the policy's 1 MiB |
| A request of empty entries | `TestMillionsOfEmptyEntriesAreRefusedBeforeTheyAreDecoded` | It is decoded |
| Dead nodes are no problem | `TestHealth` | No finding |
| Frozen figures | `TestFiguresStayFreshUnderFocusASelectionAndAScroll` | 1f75345^: they stay |
| The ledger is down; a mistyped pool; Back | `TestAnEmptyListFromABrokerWithNoLedgerSaysSo`, `TestBrokersServeTheConsoleByRole`, `TestAfterBackTheFormSaysWhatTheListShows` | 1f75345^: an empty list; no reason; the form and the list disagree |
| The filter "Bound by" | `TestNodesAreSortedAcrossBrokersAndFilteredByWhatTheyShow` | It gives other nodes too |
| A million unread ends | `TestAPoolWhoseEndsAreUnconfirmedGivesThatReason` | The ledger is blamed |
| A cgroup in one hierarchy | `TestDoctorNamesACgroupThatIsInOneHierarchy` | It is not named |
| Services request more than their node | `TestErrorsNameTheLineAndTheField` | 758d2ab^: no error |
| A broker of the demo is killed | `TestDemoFailsOverWhenABrokerIsKilled` | The demo exits |

The tests of the takeover and the restart check the mechanism, not the size. [The queue's journal](scheduler-queue.md) has the runs with 2 million tasks.
