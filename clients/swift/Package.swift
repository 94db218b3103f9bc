// swift-tools-version:5.9
// The script `build` copies this file into the package that it builds.

import PackageDescription

#if os(macOS)
  let library = Target.binaryTarget(name: "AsterismFFI", path: "AsterismFFI.xcframework")
  let linkerSettings: [LinkerSetting] = [.linkedFramework("Security")]
#else
  let library = Target.systemLibrary(name: "AsterismFFI", path: "Headers")
  let linkerSettings: [LinkerSetting] = [
    .unsafeFlags(["-L", Context.packageDirectory]), .linkedLibrary("asterism_ffi"),
  ]
#endif

let package = Package(
  name: "AsterismClient",
  platforms: [.iOS(.v13), .macOS(.v10_15)],
  products: [.library(name: "AsterismClient", targets: ["AsterismClient"])],
  targets: [
    library,
    .target(
      name: "AsterismClient", dependencies: ["AsterismFFI"], path: "Sources",
      linkerSettings: linkerSettings),
  ]
)
