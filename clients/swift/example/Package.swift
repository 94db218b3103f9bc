// swift-tools-version:6.0
import PackageDescription

let client = Target.Dependency.product(name: "AsterismClient", package: "AsterismClient")
let package = Package(
  name: "application",
  platforms: [.macOS(.v13)],
  dependencies: [.package(path: "$CHECKOUT/clients/swift/dist/AsterismClient")],
  targets: [.executableTarget(name: "application", dependencies: [client], path: "Sources")]
)
