import AsterismClient
import Foundation

final class Logger: ClientListener {
  func onEvent(event: ClientEvent) { print(event.message) }
}

let config = try String(contentsOfFile: "client.json", encoding: .utf8)
let client = try Client(
  config: config, directory: CommandLine.arguments[1], definitions: Metrics.definitions,
  listener: Logger())
let metrics = Metrics(client: client)
for _ in 1...7 {
  try metrics.addSearches(engine: .wikipedia)
}

// An application keeps running here. The client sends the count after the epoch's end.
while try await client.getStatus().sent.isEmpty {
  try await Task.sleep(nanoseconds: 1_000_000_000)
}
print("sent", try await client.getStatus().sent[0].values.joined(separator: " "))
try await client.shutdown()
