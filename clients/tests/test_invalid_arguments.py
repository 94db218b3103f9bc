"""Arguments that UniFFI's own conversions would refuse, by an abort or an undocumented exception."""

from collections.abc import Callable

from projects import TESTS_DIRECTORY, Project

METRICS_PATH = TESTS_DIRECTORY / "awkward.toml"
KOTLIN_PROGRAM = """
import asterism.client.Client
import asterism.client.ClientException
import kotlinx.coroutines.runBlocking
import java.time.Duration

fun main() = runBlocking {
    val client = Client.openForTest(Metrics.DEFINITIONS)
    for (seconds in listOf(-1L, Long.MAX_VALUE)) client.flush(Duration.ofSeconds(seconds))
    try {
        client.record("language", listOf("linux", "ab\\uD83D"))
    } catch (error: ClientException.Value) {
        println("refused")
    }
    client.shutdown()
}
"""
SWIFT_PROGRAM = """
import AsterismClient

let client = try Client.openForTest(definitions: Metrics.definitions)
for timeout in [-0.5, Double.nan, Double.greatestFiniteMagnitude, Double.infinity] {
  _ = try await client.flush(timeout: timeout)
}
print("flushed")
try await client.shutdown()
"""


def test_kotlin_takes_any_timeout_and_refuses_an_unpaired_surrogate(
    get_project: Callable[[str], Project],
) -> None:
    project = get_project("kotlin")
    assert project.run_command(*project.build_program(KOTLIN_PROGRAM, METRICS_PATH)).split() == ["refused"]


def test_swift_takes_any_timeout(get_project: Callable[[str], Project]) -> None:
    project = get_project("swift")
    assert project.run_command(*project.build_program(SWIFT_PROGRAM, METRICS_PATH)).split() == ["flushed"]
