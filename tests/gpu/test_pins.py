"""What only a GPU has: a pin that goes on showing pages after their region has given them back."""

import ctypes
import mmap

import torch
from test_placer import NewServer, near_pool, new_server, slot_of  # noqa: F401

# ruff: noqa: F811


def test_a_stale_pin_costs_one_load_its_speed_and_is_then_made_again(new_server: NewServer) -> None:
    server = new_server((4, 2, 16, 256), torch.bfloat16, 8)
    server.warm()
    loan = server.borrow().get(0)
    slot = slot_of(loan)
    sound, slot[:] = bytes(slot), bytes(len(slot))
    # As if the node had given these pages back, and had filled new ones before the loader looked.
    assert ctypes.CDLL(None).madvise(ctypes.c_void_p(loan[0] + loan[1]), len(slot), mmap.MADV_REMOVE) == 0
    slot[:] = sound
    assert server.load() < server.bytes and server.placer.failed_objects == 1
    server.warm()
    assert server.placer.failed_objects == 1
