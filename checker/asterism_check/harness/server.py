"""One `asterism serve` process, with its process, clock and disk faults."""

import glob
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

SYNCED_SIZE = "user.synced_size"
FAKETIME_LIBRARIES = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")


class Server:
    def __init__(self, binary: Path, directory: Path, shim: Path) -> None:
        self.directory = directory
        self.data_directory = directory / "data"
        self.log_path = directory / "serve.log"
        self.config = tomllib.loads((directory / "config.toml").read_text())
        self.command = [str(binary), "serve", "--config", str(directory / "config.toml")]
        self._control_directory = directory / "control"
        self._control_directory.mkdir()
        libraries = f"{shim}:{FAKETIME_LIBRARIES[0]}" if "FAKETIME" in os.environ else str(shim)
        self._environment = {"LD_PRELOAD": libraries, "CHECK_CONTROL_DIRECTORY": str(self._control_directory)}
        self.process: subprocess.Popen[bytes] | None = None
        for path in self.list_files():
            os.setxattr(path, SYNCED_SIZE, path.stat().st_size.to_bytes(8, sys.byteorder))

    def get_url(self, section: str, listener: str = "listener") -> str:
        settings = self.config[section][listener]
        return f"{'https' if 'tls' in settings else 'http'}://{settings['address']}"

    def edit_config(self, old_text: str, new_text: str) -> None:
        """Takes effect at the next start of the process."""
        path = self.directory / "config.toml"
        assert old_text in path.read_text(), f"{path} does not contain {old_text!r}"
        path.write_text(path.read_text().replace(old_text, new_text))

    def set_config_value(self, key: str, value: int | list[str]) -> None:
        line = re.search(rf"^{key} = .*\n", (self.directory / "config.toml").read_text(), re.MULTILINE)
        assert line, f"the configuration of {self.directory.name} has no {key}"
        self.edit_config(line[0], f"{key} = {value}\n")

    def mount_tmpfs(self, size_mib: int) -> None:
        """The next process has its data on a tmpfs in a private user and mount namespace."""
        script = 'mv "$0" "$0.initial" && mkdir "$0" '
        script += f'&& mount -t tmpfs -o size={size_mib}m,nr_inodes=16k tmpfs "$0" '
        script += '&& cp -r "$0.initial/." "$0" && exec "$@"'
        self.command[:0] = [
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            script,
            str(self.data_directory),
        ]

    def start_process(self) -> None:
        self._log_action("start")
        # A removal renames only the operator's copy, so the node's own machine still has the file.
        if (removed_config := self.directory / "config.toml.removed").exists():
            removed_config.rename(self.directory / "config.toml")
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                self.command, stdout=log, stderr=log, env=os.environ | self._environment
            )
        if "--mount" in self.command:
            self.data_directory = Path(f"/proc/{self.process.pid}/root{self.directory}/data")

    def send_signal(self, number: signal.Signals) -> None:
        assert self.process, f"{self.directory.name} is not running"
        self._log_action(number.name)
        self.process.send_signal(number)

    def kill_process(self, number: signal.Signals = signal.SIGKILL) -> None:
        if self.process:
            self.send_signal(number)
            exit_status = self.process.wait(60)
            self.process = None
            assert number != signal.SIGTERM or exit_status == 0, f"exit status {exit_status} after SIGTERM"

    def set_control(self, name: str, value: int | str) -> None:
        """Atomically writes a control file of fault_shim.c or libfaketime."""
        self._log_action(f"{name} = {value}")
        temporary_path = self._control_directory / "temporary"
        temporary_path.write_text(f"{value}\n")
        temporary_path.replace(self._control_directory / name)

    def set_clock_offset(self, offset_s: int) -> None:
        """Moves the wall clock only. The first call must precede the start of the process."""
        self.set_control("clock", f"{offset_s:+d}")
        if "FAKETIME_TIMESTAMP_FILE" not in self._environment:
            self._environment |= {
                "LD_PRELOAD": f"{self._environment['LD_PRELOAD']}:{FAKETIME_LIBRARIES[0]}",
                "FAKETIME_TIMESTAMP_FILE": str(self._control_directory / "clock"),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }

    def erase_disk(self) -> None:
        self._log_action("erase disk")
        shutil.rmtree(self.data_directory)

    def simulate_power_loss(self) -> None:
        self.kill_process()
        self.discard_unsynced_appends(self.list_files())

    def discard_unsynced_appends(self, paths: Iterable[Path]) -> None:
        """Truncates each file to its fsynced size. Overwrites and directory changes are not reverted."""
        for path in paths:
            encoded = os.getxattr(path, SYNCED_SIZE) if SYNCED_SIZE in os.listxattr(path) else b""
            if (synced_size := int.from_bytes(encoded, sys.byteorder)) < path.stat().st_size:
                self._log_action(f"truncate {path} from {path.stat().st_size} to {synced_size}")
                os.truncate(path, synced_size)

    def flip_bit(self, path: Path) -> None:
        with path.open("r+b") as file:
            offset = random.randrange(path.stat().st_size)
            self._log_action(f"flip a bit of {path} at offset {offset}")
            byte = os.pread(file.fileno(), 1, offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1 << random.randrange(8)]), offset)

    def list_files(self, pattern: str = "*") -> list[Path]:
        """Returns the data files whose paths end with the glob `pattern`."""
        paths = (Path(parent, name) for parent, _, names in os.walk(self.data_directory) for name in names)
        return sorted(path for path in paths if path.match(pattern))

    def read_files(self) -> Iterator[tuple[Path, bytes]]:
        """Yields the log, the data files, and the deleted files that the process still has open."""
        paths = [self.log_path, *self.list_files()]
        for descriptor in self._list_descriptors():
            with suppress(OSError):
                if os.readlink(descriptor).endswith("(deleted)"):
                    paths.append(descriptor)
        for path in paths:
            with suppress(FileNotFoundError):
                if path.is_file():
                    yield path, path.read_bytes()

    def measure_resources(self) -> dict[str, int]:
        assert self.process, f"{self.directory.name} is not running"
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        status = {name: value.split() for name, value in (line.split(":", 1) for line in lines)}
        return {
            "rss_mib": int(status["VmRSS"][0]) // 1024,
            "peak_rss_mib": int(status["VmHWM"][0]) // 1024,
            "thread_count": int(status["Threads"][0]),
            "descriptor_count": len(self._list_descriptors()),
            "non_result_file_count": sum(not path.match("results/*/*") for path in self.list_files()),
        }

    def _list_descriptors(self) -> list[Path]:
        return list(Path(f"/proc/{self.process.pid}/fd").iterdir()) if self.process else []

    def _log_action(self, action: str) -> None:
        with (self.directory.parent / "faults.log").open("a") as log:
            log.write(f"{time.strftime('%H:%M:%S')} {time.time():.3f} {self.directory.name}: {action}\n")
