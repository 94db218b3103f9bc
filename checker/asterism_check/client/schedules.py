"""Epochs of the default and the named schedules, and their carriers."""

import calendar
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

FIRST_NAMED_EPOCH = 2**31
EPOCHS_PER_NAMED_SCHEDULE = 2**28


@dataclass(frozen=True)
class Schedule:
    """A `length_s` of 0 means calendar months. The default schedule has the `id` 0."""

    origin_s: int
    length_s: int
    grace_period_s: int
    id: int = 0
    name: str = field(default="", compare=False)

    def get_first_epoch(self) -> int:
        return FIRST_NAMED_EPOCH + (self.id - 1) * EPOCHS_PER_NAMED_SCHEDULE if self.id else 0

    def get_epoch(self, unix_s: float) -> int:
        if self.length_s:
            return self.get_first_epoch() + int((unix_s - self.origin_s) // self.length_s)
        date = time.gmtime(unix_s)
        return self.get_first_epoch() + 12 * (date.tm_year - 1970) + date.tm_mon - 1

    def get_current_epoch(self) -> int:
        return self.get_epoch(time.time())

    def get_start_time(self, epoch: int) -> int:
        index = epoch - self.get_first_epoch()
        if self.length_s:
            return self.origin_s + index * self.length_s
        return calendar.timegm((1970 + index // 12, 1 + index % 12, 1, 0, 0, 0))

    def get_end_time(self, epoch: int) -> int:
        return self.get_start_time(epoch + 1)

    def get_close_time(self, epoch: int) -> int:
        return self.get_end_time(epoch) + self.grace_period_s


def get_schedule_id(epoch: int) -> int:
    return 0 if epoch < FIRST_NAMED_EPOCH else 1 + (epoch - FIRST_NAMED_EPOCH) // EPOCHS_PER_NAMED_SCHEDULE


def can_carry(schedules: Sequence[Schedule], carrier: int, epoch: int) -> bool:
    """Whether an upload of `carrier` may have reports of `epoch`. `schedules` is ordered by ID."""
    outer, inner = schedules[get_schedule_id(carrier)], schedules[get_schedule_id(epoch)]
    starts_within = inner.get_epoch(outer.get_start_time(carrier)) == epoch
    return starts_within and outer.get_close_time(carrier) <= inner.get_close_time(epoch)


def find_carrier(schedules: Sequence[Schedule], epoch: int, unix_s: float) -> int:
    """Returns the epoch of the upload that takes the reports of `epoch` at `unix_s`."""

    def get_sort_key(carrier: int) -> tuple[int, int]:
        schedule = schedules[get_schedule_id(carrier)]
        return schedule.get_close_time(carrier), -schedule.get_start_time(carrier)

    current_epochs = [schedule.get_epoch(unix_s) for schedule in schedules]
    carriers = [
        each for each in current_epochs if epoch in current_epochs and can_carry(schedules, each, epoch)
    ]
    return min(carriers, key=get_sort_key, default=epoch)
