"""A small form of the wide shape: servers behind slow links, in a fresh pool that has been told nothing."""

import json

import pytest
from harness import run

SHAPES = {
    "pieces too small to measure a link by": ["--link=0.01", "--lone=0.7s"],
    "pieces of several ranges": ["--link=0.02", "--chunk-bytes=600KB", "--lone=2s"],
}


@pytest.mark.parametrize("shape", SHAPES)
def test_a_crowd_is_served_by_every_link_and_nobody_is_blamed(request, shape):
    """Eight holders that served these readers themselves would each send the prompt twelve times."""
    fleet = ["--wide", "--nodes=32", "--timeout=60", "--json"]
    report = json.loads(run("bench", "fanout", *fleet, "--readers=96", *SHAPES[shape]).stdout)
    assert (report["readers"], report["failed_readers"], report["wrong_chunks"]) == (96, 0, 0)
    links = report["links"]
    # A link that sends the prompt four times has kept some reader for four times as long as a lone one.
    assert links["most_sent_x_prompt"] < 4, report
    assert links["median_received_x_prompt"] < 2, "a server's three readers each fetched it for themselves"
    assert report["counters"]["relays_failed"] == 0
    assert report["nodes_marked_slow"] == 0
