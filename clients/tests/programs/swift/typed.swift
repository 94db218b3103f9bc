import AsterismClient
import Foundation

let client = try Client.openForTest(definitions: Metrics.definitions)
let metrics = Metrics(client: client)
try metrics.recordLanguage(platform: "linux", locale: "es")
try metrics.recordClass(self_: "a", in_: "b", client: .default_, type: .init_)
for argument in CommandLine.arguments.dropFirst().map(Array.init) {
  let bytes = stride(from: 0, to: argument.count, by: 2).compactMap {
    UInt8(String(argument[$0...$0 + 1]), radix: 16)
  }
  try metrics.recordQuotesAndMore(type: .init(text: String(decoding: bytes, as: UTF8.self)))
}
try metrics.addLaunches()
try metrics.addLaunches(amount: 6)
try metrics.addBytes(amount_: "up", amount: -3)
try metrics.setTabs(count: 42)
try metrics.setZoom(factor: 1.5)
precondition(ClassTypeLabel(text: "absent") == nil)
// INVALID CALLS
for measurement in try await client.getStatus().pending {
  let values = measurement.values.map { $0.utf8.map { String(format: "%02x", $0) }.joined() }
  print(measurement.metricName, values.joined(separator: " "))
}
