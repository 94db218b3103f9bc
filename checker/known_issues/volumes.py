"""Small volumes that outlive the processes which use them."""

import os
import shutil
import subprocess
from pathlib import Path

from asterism_check.harness.server import Server


class Volumes:
    """A private user and mount namespace, which needs no privileges. It ends with its holder process."""

    def __init__(self) -> None:
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", "echo && exec cat"]
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout and self._holder.stdout.readline(), "unshare has failed"
        self._enter_command = ["nsenter", "-U", "-m", "--preserve-credentials", f"-t{self._holder.pid}"]

    def mount_tmpfs(self, directory: Path, size_mib: int) -> Path:
        """Moves the content of `directory` to a tmpfs there. Returns its path outside the namespace."""
        initial_directory = directory.rename(directory.with_suffix(".initial"))
        directory.mkdir()
        options = ["-t", "tmpfs", "-o", f"size={size_mib}m"]
        subprocess.run([*self._enter_command, "mount", *options, "tmpfs", directory], check=True)
        outside_path = Path(f"/proc/{self._holder.pid}/root{directory}")
        subprocess.run(["cp", "-r", f"{initial_directory}/.", outside_path], check=True)
        return outside_path

    def attach_server(self, server: Server) -> None:
        """Later processes of `server` run in the namespace."""
        server.command[:0] = self._enter_command

    def close(self) -> None:
        self._holder.communicate()


def set_free_space(server: Server, free_mib: int) -> None:
    """Fills the tmpfs of `server` with a foreign file until `free_mib` remain."""
    assert server.data_directory.is_relative_to("/proc"), f"{server.directory.name} has no tmpfs"
    size_bytes = shutil.disk_usage(server.data_directory).free - (free_mib << 20)
    with (server.data_directory / "filler").open("xb") as file:
        os.posix_fallocate(file.fileno(), 0, size_bytes)
