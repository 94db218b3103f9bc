"""TCP proxies between nodes. A blocked direction stalls silently, as with dropped packets."""

import queue
import socket
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import product


class Network:
    def __init__(self) -> None:
        self._blocked_links: set[tuple[int, int]] = set()
        self._blocked_initiators: set[int] = set()
        self._delays_s: dict[tuple[int, int], float] = {}
        self._listeners: list[socket.socket] = []

    def block_links(self, source_ids: Iterable[int], target_ids: Iterable[int]) -> None:
        self._blocked_links |= set(product(source_ids, target_ids))

    def partition_nodes(self, left_ids: list[int], right_ids: list[int]) -> None:
        self.block_links(left_ids, right_ids)
        self.block_links(right_ids, left_ids)

    def set_round_trip(self, left_ids: list[int], right_ids: list[int], round_trip_s: float) -> None:
        """Delays the bytes of both directions. It limits no rate, and adds nothing to a TCP handshake."""
        links = [*product(left_ids, right_ids), *product(right_ids, left_ids)]
        self._delays_s |= dict.fromkeys(links, round_trip_s / 2)

    def block_new_connections(self, source_id: int) -> None:
        """Stalls the connections that `source_id` opens from now on. Those that it accepts still work."""
        self._blocked_initiators.add(source_id)

    def heal_links(self) -> None:
        self._blocked_initiators = set()
        self._blocked_links = set()

    def start_proxy(self, source_id: int, target_id: int, target_port: int) -> int:
        """Returns the port through which node `source_id` reaches node `target_id`."""
        listener = socket.create_server(("127.0.0.1", 0))
        self._listeners.append(listener)

        def relay_connection(source: socket.socket) -> None:
            while source_id in self._blocked_initiators:
                time.sleep(0.05)
            with source, suppress(OSError), socket.create_connection(("127.0.0.1", target_port)) as target:
                reverse = threading.Thread(
                    target=self._copy_stream, args=(target, source, (target_id, source_id))
                )
                reverse.start()
                self._copy_stream(source, target, (source_id, target_id))
                reverse.join()

        def accept_connections() -> None:
            with listener, suppress(OSError):
                while True:
                    threading.Thread(target=relay_connection, args=(listener.accept()[0],)).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return int(listener.getsockname()[1])

    def stop_proxies(self) -> None:
        self.heal_links()
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)

    def _copy_stream(self, source: socket.socket, target: socket.socket, link: tuple[int, int]) -> None:
        receive_data: Callable[[], bytes] = partial(source.recv, 1 << 16)
        if delay_s := self._delays_s.get(link):
            receive_data = delay_stream(receive_data, delay_s)
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = receive_data()
                while link in self._blocked_links:
                    time.sleep(0.05)
                if not data:
                    break
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def delay_stream(receive_data: Callable[[], bytes], delay_s: float) -> Callable[[], bytes]:
    """Returns a function with the results of `receive_data`, each `delay_s` after its arrival."""
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read_chunks() -> None:
        with suppress(OSError):
            while data := receive_data():
                chunks.put((time.monotonic() + delay_s, data))
        chunks.put((time.monotonic() + delay_s, b""))

    def receive_delayed_data() -> bytes:
        due_time, data = chunks.get()
        time.sleep(max(0, due_time - time.monotonic()))
        return data

    threading.Thread(target=read_chunks, daemon=True).start()
    return receive_delayed_data
