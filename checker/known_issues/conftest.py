"""Creates deployments and cleans up after them."""

import os
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

from asterism_check.client.sealing import Metric

from .deployment import Deployment

REPOSITORY = Path(__file__).parents[2]


class DeploymentFactory:
    def __init__(self, directory: Path) -> None:
        self.deployments: list[Deployment] = []
        self._directory = directory

    def __call__(self, init_options: str = "", other_metrics: Sequence[Metric] = ()) -> Deployment:
        binary = Path(os.environ.get("ASTERISM_BINARY", REPOSITORY / "target/release/asterism")).resolve()
        directory = self._directory / f"deployment-{len(self.deployments) + 1}"
        directory.mkdir()
        self.deployments.append(Deployment(binary, directory, init_options, other_metrics))
        return self.deployments[-1]


@pytest.fixture
def create_deployment(tmp_path: Path) -> Iterator[DeploymentFactory]:
    if sys.platform != "linux":
        pytest.skip("fault injection needs Linux")
    factory = DeploymentFactory(tmp_path)
    yield factory
    for deployment in factory.deployments:
        deployment.stop_deployment()
