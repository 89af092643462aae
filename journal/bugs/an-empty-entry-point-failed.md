# An image with an empty entry point did not start

**Found by** the independent review of the code.

**How it showed.** `ENTRYPOINT [""]` with a `CMD` ended as `failed_to_start`.

**Cause.** The empty word was taken for the program.

**Fix.** It counts as no entry point, as it does for containerd's CRI.

**Tests.** `TestAnEmptyEntryPointIsNone`.
