# A program with AddressSanitizer linked in stopped at its start

**Found by** the independent test of ordinary programs.

**How it showed.** A program built with `gcc -fsanitize=address -static-libasan` said "incompatible ASan runtimes" in a task, and ran on the node.

**Cause.** The preloaded library had `libasan.so` in its name, since the shared sanitizer stops a program whose first library has not. The linked-in one stops a program that maps any file of that name.

**Fix.** The first looks at the name as the loader was given it, and the second at `/proc/self/maps`, which has the resolved path. So the path goes into a folder of that name, and out again.

**Tests.** `TestAProgramWithAddressSanitizerLinkedInRuns`.
