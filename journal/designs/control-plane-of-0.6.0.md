# The control plane of 0.6.0, at full size

## The questions

They were written before any machine was borrowed.

One machine of 32 cores, with nothing else on it, answers these:

1. When all brokers restart at the surge's peak, with 0.3 core each for 10,000 nodes, is any start still reported as `lost`? How much batch is killed?
2. What do `rush`, `churn` and `churn-fast` reach at 20,000 nodes, in turns with 0.5.0? Do the three failures at once still pass at 20,000 and 50,000?
3. How does useful work fall with overload, in turns with 0.5.0?

Runs on 32 cores have left two that only several machines can answer:

4. What is the surge's tail when 20,000 nodes that are simulated in full are not short of CPU?
5. Does `outlived_lease` show again on many machines, now that the bench measures their clocks?
