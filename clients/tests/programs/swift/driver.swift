// Performs the commands of crates/client/tests/client/binding_scenarios.rs.

import AsterismClient
import Foundation

func printLine(_ line: String) {
  FileHandle.standardOutput.write(Data((line + "\n").utf8))
}

final class Driver: ClientListener, WallClock, @unchecked Sendable {
  private let lock = NSLock()
  private var nowMs: Int64 = 0

  func setTime(_ text: String) { lock.withLock { nowMs = Int64(text)! } }

  func readUnixMs() -> Int64 { lock.withLock { nowMs } }

  func onEvent(event: ClientEvent) {
    if let reason = event.dropReason { printLine("dropped \(reason)") }
    if event.kind == .stateLost { printLine("state_lost") }
  }
}

let (driver, arguments) = (Driver(), CommandLine.arguments)
driver.setTime(arguments[3])
let client = try Client(
  config: arguments[1], directory: arguments[2], listener: driver, sendsAutomatically: false,
  clock: driver)
while let words = readLine()?.components(separatedBy: " ") {
  driver.setTime(words[0])
  var delayMs = 0
  do {
    switch words[1] {
    case "record": try client.record(metricName: words[2], values: Array(words[3...]))
    case "add":
      try client.add(
        metricName: words[2], leadingValues: Array(words[4...]), amount: Int64(words[3])!)
    case "set": try client.set(metricName: words[2], values: Array(words[3...]))
    case "set_enabled": try client.setEnabled(isEnabled: words[2] == "true")
    case "flush": _ = try await client.flush(timeout: 30)
    case "process_pending": delayMs = Int((try await client.processPending() * 1000).rounded())
    default: break
    }
  } catch let error as ClientError {
    printLine("error \("\(error)".prefix { $0 != "(" })")
  }
  try await client.save()
  let status = try await client.getStatus()
  for (kind, items) in [("pending", status.pending), ("sent", status.sent)] {
    for item in items {
      let (total, values) = (item.aggregateValue?.description, item.values.joined(separator: " "))
      printLine("\(kind) \(item.metricName) \(item.count) \(total ?? "nil") \(values)")
    }
  }
  printLine("done \(delayMs) \(status.isEnabled) \(status.pendingCount)")
}
