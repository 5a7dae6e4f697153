import uuid

import pytest


@pytest.fixture
def namespace():
    return uuid.uuid4().hex


@pytest.fixture
def client(shared_pool, namespace, both_ways):
    with shared_pool.client(namespace=namespace) as connected:
        yield connected
