// Performs the commands of crates/client/tests/client/binding_scenarios.rs.

import asterism.client.Client
import asterism.client.ClientEvent
import asterism.client.ClientException
import asterism.client.ClientListener
import asterism.client.EventKind
import asterism.client.WallClock
import java.time.Duration

class Driver(
    @Volatile var nowMs: Long,
) : ClientListener,
    WallClock {
    override fun readUnixMs() = nowMs

    override fun onEvent(event: ClientEvent) {
        if (event.kind == EventKind.DROPPED) println("dropped ${event.dropReason}")
        if (event.kind == EventKind.STATE_LOST) println("state_lost")
    }
}

// Without a dispatcher, this continues on whichever thread of the library resumes it.
suspend fun main(arguments: Array<String>) {
    val driver = Driver(arguments[2].toLong())
    val client = Client(arguments[0], arguments[1], listener = driver, sendsAutomatically = false, clock = driver)
    while (true) {
        val words = readlnOrNull()?.split(" ") ?: break
        driver.nowMs = words[0].toLong()
        var delayMs = 0L
        try {
            when (words[1]) {
                "record" -> client.record(words[2], words.drop(3))
                "add" -> client.add(words[2], words.drop(4), words[3].toLong())
                "set" -> client.set(words[2], words.drop(3))
                "set_enabled" -> client.setEnabled(words[2] == "true")
                "flush" -> client.flush(Duration.ofSeconds(30))
                "process_pending" -> delayMs = client.processPending().toMillis()
            }
        } catch (exception: ClientException) {
            println("error ${exception.javaClass.simpleName}")
        }
        client.save()
        val status = client.getStatus()
        for ((kind, items) in listOf("pending" to status.pending, "sent" to status.sent)) {
            for (item in items) {
                println("$kind ${item.metricName} ${item.count} ${item.aggregateValue} ${item.values.joinToString(" ")}")
            }
        }
        println("done $delayMs ${status.isEnabled} ${status.pendingCount}")
    }
}
