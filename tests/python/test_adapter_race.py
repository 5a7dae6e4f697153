"""When a load is given up for recomputing. The times are made up, so none of this depends on the machine."""

import itertools

import pytest
from kvtarn.engines._race import Race

TICK_S = 0.001


def given_up_at(gaps_s: list[float], recompute_s: float, *, keeps_head: bool = True) -> float | None:
    """For a load whose equal chunks arrive after these gaps."""
    race, arrivals = Race(recompute_s, keeps_head), list(itertools.accumulate(gaps_s))
    for tick in range(int(arrivals[-1] / TICK_S)):
        share = sum(at <= tick * TICK_S for at in arrivals) / len(arrivals)
        race.note_arrived(share, tick * TICK_S)
        if race.is_lost(share, tick * TICK_S):
            return tick * TICK_S
    return None


@pytest.mark.parametrize(
    ("gaps_s", "recompute_s"),
    [
        pytest.param([0.2] * 8, 3.3, id="a slow link, and a slower engine"),
        pytest.param([0.6, 0, 0, 0] * 2, 3.3, id="chunks that arrive together"),
        pytest.param([0.3] + [0.002] * 255, 1.8, id="a slow start"),
        pytest.param([0.002, 0.002, 0.2] + [0.002] * 253, 1.8, id="a lost packet"),
    ],
)
def test_a_load_that_will_win_goes_on(gaps_s: list[float], recompute_s: float) -> None:
    assert given_up_at(gaps_s, recompute_s) is None


def test_a_load_that_will_lose_is_given_up_before_its_third_chunk() -> None:
    at = given_up_at([0.05] * 64, recompute_s=1)
    assert at is not None and at < 0.15


def test_a_silent_pool_costs_half_the_time_of_recomputing() -> None:
    assert given_up_at([10], recompute_s=2) == pytest.approx(1.05, abs=0.01)


def test_a_late_stall_is_waited_out_only_if_the_head_would_be_lost() -> None:
    gaps_s = [0.01] * 15 + [0.5]
    assert given_up_at(gaps_s, recompute_s=2) is not None
    assert given_up_at(gaps_s, recompute_s=2, keeps_head=False) is None
