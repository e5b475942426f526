"""`../cluster/outsiders.rs` starts a cluster of four, and runs these tests against it."""

import os

import pytest
from tidelog import Cluster


@pytest.fixture
def cluster():
    return Cluster.load(os.environ["TIDELOG_CLUSTER"])
