"""What must happen in the cases of partitions.py. The simulator's scenarios hold how soon."""

import network
import pytest
from partitions import CASES, play

pytestmark = pytest.mark.skipif(
    not network.namespaces_are_allowed(firewall=True), reason="needs network namespaces and iptables"
)


@pytest.mark.parametrize("case", [case for case in CASES if case.startswith("server-")])
def test_a_server_that_is_cut_off_from_its_callers_is_reached_through_another(case):
    seen = play(case)
    assert seen["seconds_until_served"] is not None, seen
    assert seen["new_client_restores"], seen
    assert any(problem.startswith("meta-a: out of reach") for problem in seen["problems"]), seen
    assert seen["seconds_until_healthy"] is not None, seen


def test_a_client_that_hears_no_server_does_not_wait_for_one_and_recovers():
    seen = play("client-hears-no-server")
    assert seen["reasons"] == ["unavailable"], seen  # A call that waited would time out.
    assert None not in seen["seconds_until_restored"], seen


@pytest.mark.parametrize("case", [case for case in CASES if case.startswith("rack-")])
def test_puts_go_around_a_rack_that_is_cut_from_the_others_and_status_names_it(case):
    seen = play(case)
    assert seen["puts_not_stored"] == 0, seen
    assert seen["restores"], seen
    assert any("in rack 'far': heard by the metadata servers" in line for line in seen["problems"]), seen
    assert None not in (seen["seconds_until_rack_used"], seen["seconds_until_healthy"]), seen


def test_nodes_behind_one_switch_are_named_and_their_keys_can_be_put_again() -> None:
    seen = play("pair-behind-one-switch")
    assert seen["keys_put_again"] > 0, seen
    assert seen["seconds_until_healthy"] is not None, seen


def test_closing_a_client_does_not_wait_for_a_silent_name_server():
    assert play("silent-name-server")["close_s"] < 30  # The C library waits for twice that.
