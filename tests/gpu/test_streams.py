"""What only a GPU has: work that the engine has queued and that has not run yet."""

import torch
from harness import PATIENCE_S
from test_mover import new_engine  # noqa: F401

# ruff: noqa: F811


def queue_a_second_of_work() -> torch.cuda.Event:
    """On the engine's stream. Returns an event that follows it."""
    torch.cuda._sleep(2_000_000_000)
    (ran := torch.cuda.Event()).record()
    return ran


def test_a_save_waits_for_the_step_that_computes_its_blocks(new_engine):
    engine = new_engine()
    for layer in engine.layers:
        layer[:8].fill_(1)  # A kernel's first launch loads it, and waits for the device.
    ran = queue_a_second_of_work()
    for layer in engine.layers:
        layer[:8].fill_(7)
    save = engine.start_save("prompt", range(8))
    assert not ran.query(), "the engine's thread waited for the device"
    assert save.ended.wait(PATIENCE_S)
    engine.start_load("prompt", range(8, 16))
    assert engine.loaded() == [("prompt", "whole", 2)]
    assert (engine.contents(range(8, 16)) == 7).all()


def test_a_load_waits_for_the_step_that_last_writes_its_blocks(new_engine):
    engine = new_engine()
    engine.save("prompt", range(8))
    for layer in engine.layers:
        layer[8:16].fill_(1)
    ran = queue_a_second_of_work()
    for layer in engine.layers:
        layer[8:16].fill_(7)
    engine.start_load("prompt", range(8, 16))
    assert not ran.query(), "the engine's thread waited for the device"
    assert engine.loaded() == [("prompt", "whole", 2)]
    assert torch.equal(engine.contents(range(8, 16)), engine.contents(range(8)))


def test_copies_do_not_queue_behind_later_steps_or_allocate_room_for_chunks(new_engine):
    engine = new_engine()
    engine.save("warm", range(8))
    engine.start_load("warm", range(8, 16))
    engine.loaded()
    torch.cuda.reset_peak_memory_stats()
    before = torch.cuda.memory_allocated()
    save = engine.start_save("prompt", range(64))
    engine.start_load("warm", range(64, 72))
    torch.cuda._sleep(20_000_000_000)
    (ran := torch.cuda.Event()).record()
    assert engine.loaded() == [("warm", "whole", 2)] and save.ended.wait(PATIENCE_S)
    assert not ran.query()
    assert torch.cuda.max_memory_allocated() - before < 4096  # The numbers of the blocks.
