# A mirror made a registry's outage final

**Found by** the independent review of the code. With a mirror that lacked the image, 5 s of closed connections failed 20 of 20 tasks for good, as "not found".

**Cause.** containerd's client asks each host, and returns the error of one. That was taken for the registry's word.

**Fix.** A refusal is final only if no host failed during that try. Asking the registry alone would not do, since only a mirror may have the image. The first try took a registry with plain HTTP for one that was down: a transport sees that error in another form.

**Cost.** While a mirror is down, a wrong name or login takes five minutes to fail.

**Tests.** `TestAMirrorsRefusalDoesNotMakeAnOutageOfTheRegistryFinal`.
