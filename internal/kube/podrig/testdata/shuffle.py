"""Sums a range by key on two executors, slowly enough for a surge to come in the reduce stage."""

import sys
import threading
import time

from pyspark.sql import SparkSession

NUMBERS, KEYS = 200_000, 100
master, image = sys.argv[1:]
settings = {
    "spark.kubernetes.namespace": "spark",
    "spark.kubernetes.container.image": image,
    "spark.kubernetes.executor.request.cores": "500m",
    "spark.executor.instances": "2",
    "spark.executor.memory": "512m",
    "spark.driver.host": "10.0.2.2",
    "spark.ui.enabled": "false",
    "spark.sql.shuffle.partitions": "8",
    "spark.sql.adaptive.enabled": "false",
    # The rest is for the emulator.
    "spark.executor.extraJavaOptions": "-XX:TieredStopAtLevel=1 -Xverify:none",
    "spark.executor.heartbeatInterval": "60s",
    "spark.shuffle.io.maxRetries": "0",
    "spark.shuffle.io.connectionCreationTimeout": "5s",
    "spark.scheduler.minRegisteredResourcesRatio": "1",
    "spark.scheduler.maxRegisteredResourcesWaitingTime": "600s",
}
spark = SparkSession.builder.master(master).appName("shuffle").config(map=settings).getOrCreate()
print("both executors are in", flush=True)


def announce_reduce() -> None:
    tracker = spark.sparkContext.statusTracker()
    while not (stage := tracker.getStageInfo(1)) or not stage.numActiveTasks:
        time.sleep(0.1)
    print("the reduce stage has begun", flush=True)


threading.Thread(target=announce_reduce, daemon=True).start()
rows = spark.sql(f"""
    SELECT key, total, java_method('java.lang.Thread', 'sleep', 1500L)
    FROM (SELECT id % {KEYS} AS key, sum(id) AS total FROM range(0, {NUMBERS}, 1, 8) GROUP BY key)
""").collect()
spark.stop()
got = sorted((row["key"], row["total"]) for row in rows)
want = [(key, sum(range(key, NUMBERS, KEYS))) for key in range(KEYS)]
print("the sums are right" if got == want else "the sums are wrong", flush=True)
