import asterism.client.Client
import org.example.ClassTypeLabel
import org.example.ClientLabel
import org.example.Metrics
import org.example.QuotesAndMoreTypeLabel

suspend fun main(arguments: Array<String>) {
    val client = Client.openForTest(Metrics.DEFINITIONS)
    val metrics = Metrics(client)
    metrics.recordLanguage(locale = "es", platform = "linux")
    metrics.recordClass(self = "a", in_ = "b", client = ClientLabel.DEFAULT, type = ClassTypeLabel.INIT)
    for (argument in arguments) {
        metrics.recordQuotesAndMore(QuotesAndMoreTypeLabel.fromText(argument.hexToByteArray().decodeToString()))
    }
    metrics.addLaunches()
    metrics.addLaunches(6)
    metrics.addBytes(amount_ = "up", amount = -3)
    metrics.setTabs(count = 42)
    metrics.setZoom(factor = 1.5)
    check(ClassTypeLabel.fromText("absent") == null)
    // INVALID CALLS
    for (measurement in client.getStatus().pending) {
        println(measurement.metricName + measurement.values.joinToString("") { " " + it.toByteArray().toHexString() })
    }
}
