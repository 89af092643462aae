"""Caps, ranges, retries and deadlines, on simulated nodes."""

from datetime import datetime, time, timedelta, timezone
from typing import Any

from test_jobs import ENDLESS, QUICK, Case

import sublet
from sublet import _options


class Pipelines(Case):
    def test_a_range_runs_one_task_at_a_time(self) -> None:
        seen: list[sublet.Job] = []
        job = self.ads.wait(self.ads.submit(QUICK, array=range(5, 10), max_running=1), timeout=120, progress=seen.append)
        self.assertEqual([task.index for task in self.ads.tasks(job.id)], [5, 6, 7, 8, 9])
        self.assertLessEqual(max(each.running for each in seen), 1)

    def test_a_retry_revives_the_next_step_and_a_clean_up_follows_a_failure(self) -> None:
        failing = self.ads.submit(ENDLESS, deadline=0.1, retries=1, retry_delay=timedelta(seconds=2), max_memory="1Gi")
        following, clean_up = self.ads.submit(QUICK, after=failing), self.ads.submit(QUICK, after_any=failing)
        self.ads.wait(clean_up, timeout=120)
        for _ in range(2):
            self.assertEqual(self.ads.wait(following, timeout=120, check=False).cancelled_by, failing.id)
            self.assertEqual(self.ads.retry(failing, key="once", memory="512Mi").reruns, 1)
            self.assertEqual(self.ads.job(following).reruns, 1)

    def test_a_group_runs_and_one_that_can_never_fit_is_at_risk(self) -> None:
        self.ads.wait(self.ads.submit(QUICK, array=4, together=True), timeout=120)
        job = self.ads.submit(QUICK, array=1000, cpu=4, together=True, finish_by=timedelta(hours=1))
        while job.estimate is None:
            job = self.ads.job(job)
        self.assertEqual((job.running, job.estimate.finish, job.estimate.at_risk), (0, None, True))
        self.assertIsNone(self.ads.update(job, priority=-2, deadline=90, clear_finish_by=True).finish_by)
        spec = self.ads.describe_job(job).spec
        self.assertEqual((spec.fields["priority"], spec.fields["deadline"]), (-2, "90s"))
        self.assertIsNone(self.ads.cancel(job).estimate)

    def test_a_keyed_submission_may_be_due_already(self) -> None:
        job = self.ads.submit(QUICK, key="overdue", finish_by=timedelta(hours=-1))
        self.assertEqual(self.ads.wait(job, timeout=120).succeeded, 1)

    def test_a_time_of_day_is_its_next_occurrence(self) -> None:
        now = datetime.now(timezone.utc)
        for hour in range(24):
            due = datetime.fromisoformat(_options.finish_by(time(hour, tzinfo=timezone(timedelta(hours=-7)))) or "")
            self.assertTrue(now < due <= now + timedelta(days=1, minutes=1) and due.hour == (hour + 7) % 24, due)

    def test_a_bad_option_is_refused_by_name(self) -> None:
        bad: dict[str, Any] = {
            "array": range(9, 5),
            "max_running": 0,
            "retry_delay": timedelta(days=1),
            "max_memory": "much",
            "after_any": "12",
            "finish_by": timedelta(hours=-1),
        }
        for name, value in bad.items():
            with self.subTest(name), self.assertRaisesRegex(sublet.InvalidArgument, name):
                self.ads.submit(QUICK, **{name: value})
