import asterism.client.Client
import asterism.client.ClientEvent
import asterism.client.ClientListener
import kotlinx.coroutines.delay
import kotlinx.coroutines.runBlocking
import java.io.File

object Logger : ClientListener {
    override fun onEvent(event: ClientEvent) = println(event.message)
}

fun main(arguments: Array<String>) {
    val config = File("client.json").readText()
    val client = Client(config, arguments[0], definitions = Metrics.DEFINITIONS, listener = Logger)
    val metrics = Metrics(client)
    repeat(7) { metrics.addSearches(engine = EngineLabel.WIKIPEDIA) }

    // An application keeps running here. The client sends the count after the epoch's end.
    runBlocking {
        while (client.getStatus().sent.isEmpty()) delay(1000)
        val sent = client.getStatus().sent
        println("sent " + sent[0].values.joinToString(" "))
        client.shutdown()
    }
}
