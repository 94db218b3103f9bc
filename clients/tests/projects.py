"""An application in each language, built from an empty directory with the package and a generated API."""

import os
import shutil
import subprocess
import sys
from abc import ABC, abstractmethod
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parent
CLIENTS_DIRECTORY = TESTS_DIRECTORY.parent
PROGRAMS_DIRECTORY = TESTS_DIRECTORY / "programs"
REPOSITORY = CLIENTS_DIRECTORY.parent
TARGET_DIRECTORY = CLIENTS_DIRECTORY / "ffi" / "target"
BINARY = os.environ.get("ASTERISM_BINARY", str(REPOSITORY / "target" / "debug" / "asterism"))
COMMAND_TIMEOUT_S = 1200

BUILD_ENVIRONMENT = os.environ | {
    "ASTERISM_PROFILE": "dev",
    # The Rust application has the library's settings, so it reuses most compiled dependencies.
    "CARGO_TARGET_DIR": str(TARGET_DIRECTORY),
    "CARGO_PROFILE_DEV_OPT_LEVEL": "1",
    "CARGO_PROFILE_DEV_DEBUG": "false",
    "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
}

Command = list[str | Path]


class CommandError(Exception):
    """A command failed. The message has its output."""


def run_command(
    *command: str | Path, directory: Path, environment: dict[str, str] = BUILD_ENVIRONMENT
) -> str:
    result = subprocess.run(
        command, cwd=directory, env=environment, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
    )
    if result.returncode != 0:
        raise CommandError(f"{command[0]} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


class Project(ABC):
    language: str
    example_path: Path
    typed_path: Path
    driver_path: Path
    main_name: str
    generated_name: str
    # Statements for `typed_path` that must not compile: an unknown label, a label of another
    # enumeration, swapped or missing attributes, text for a number, and the wrong method.
    invalid_calls: list[str]

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.install_package()

    def build_program(self, source: str, metrics_path: Path, package: str | None = None) -> Command:
        """Returns the command that runs `source`. It is valid until the next build."""
        options = ["--package", package] if package and self.language == "kotlin" else []
        options += ["--language", self.language, "--output", self.generated_name]
        run_command(BINARY, "generate", *options, metrics_path, directory=self.directory)
        self.write_file(self.main_name, source)
        return self.compile_program()

    def write_file(self, name: str, text: str) -> None:
        (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / name).write_text(text)

    def run_command(self, *command: str | Path) -> str:
        return run_command(*command, directory=self.directory)

    @abstractmethod
    def install_package(self) -> None: ...

    @abstractmethod
    def compile_program(self) -> Command:
        """Treats a warning as an error."""


class RustProject(Project):
    language = "rust"
    example_path = PROGRAMS_DIRECTORY / "rust" / "example.rs"
    typed_path = PROGRAMS_DIRECTORY / "rust" / "typed.rs"
    main_name = "src/main.rs"
    generated_name = "src/metrics.rs"
    invalid_calls = [
        "ClassMetric { client: ClientLabel::Absent, ..keywords }.record(recorder)?;",
        "ClassMetric { client: ClassTypeLabel::Init, ..keywords }.record(recorder)?;",
        "LanguageMetric(locale, platform).record(recorder)?;",
        "LanguageMetric { locale }.record(recorder)?;",
        'TabsMetric { count: "42" }.set(recorder)?;',
        "LaunchesMetric {}.record(recorder)?;",
    ]

    def install_package(self) -> None:
        self.run_command("cargo", "init", "--name", "application", "--vcs", "none")
        shutil.copy(CLIENTS_DIRECTORY / "ffi" / "Cargo.lock", self.directory)
        self.run_command("cargo", "add", "--path", REPOSITORY / "crates" / "client")
        self.run_command("cargo", "add", "tokio@1", "--features", "full")

    def compile_program(self) -> Command:
        self.run_command("cargo", "rustc", "--bin", "application", "--", "--deny", "warnings")
        return [TARGET_DIRECTORY / "debug" / "application"]


class TypescriptProject(Project):
    language = "typescript"
    example_path = PROGRAMS_DIRECTORY / "typescript" / "example.ts"
    typed_path = PROGRAMS_DIRECTORY / "typescript" / "typed.ts"
    main_name = "main.ts"
    generated_name = "metrics.ts"
    invalid_calls = [
        'await metrics.recordClass({ self: "a", in: "b", client: "absent", type: "init" });',
        'await metrics.recordClass({ self: "a", in: "b", client: "init", type: "default" });',
        'await metrics.recordLanguage("es", "linux");',
        'await metrics.recordLanguage({ locale: "es" });',
        'await metrics.setTabs({ count: "42" });',
        "await metrics.recordLaunches();",
    ]

    def install_package(self) -> None:
        # The TypeScript suite may be running in the original. A package can import itself by its name.
        ignore = shutil.ignore_patterns("node_modules", "dist", "tsconfig.tsbuildinfo")
        shutil.copytree(CLIENTS_DIRECTORY / "typescript", self.directory, ignore=ignore, dirs_exist_ok=True)
        self.run_command("npm", "ci", "--prefer-offline", "--no-audit")
        self.run_command("npm", "run", "build")

    def compile_program(self) -> Command:
        options = "--strict --noUnusedLocals --skipLibCheck --module nodenext --target es2022"
        self.run_command("npx", "tsc", *options.split(), self.main_name)
        return ["node", self.directory / "main.js"]


class KotlinProject(Project):
    language = "kotlin"
    example_path = CLIENTS_DIRECTORY / "kotlin" / "example" / "Main.kt"
    typed_path = PROGRAMS_DIRECTORY / "kotlin" / "Typed.kt"
    driver_path = PROGRAMS_DIRECTORY / "kotlin" / "Driver.kt"
    main_name = "Main.kt"
    generated_name = "Metrics.kt"
    invalid_calls = [
        "metrics.recordQuotesAndMore(QuotesAndMoreTypeLabel.ABSENT)",
        "metrics.recordQuotesAndMore(ClassTypeLabel.INIT)",
        'metrics.recordLanguage("es", "linux")',
        'metrics.recordLanguage(locale = "es")',
        'metrics.setTabs(count = "42")',
        "metrics.recordLaunches()",
    ]

    def install_package(self) -> None:
        self.run_command(CLIENTS_DIRECTORY / "kotlin" / "build")

    def compile_program(self) -> Command:
        class_path = os.pathsep.join(map(str, (CLIENTS_DIRECTORY / "kotlin" / "dist").glob("*.jar")))
        jar_path = self.directory / "application.jar"
        options = ["-Werror", "-classpath", class_path, "-include-runtime", "-d", str(jar_path)]
        self.run_command("kotlinc", *options, self.main_name, self.generated_name)
        return [
            "java",
            "--enable-native-access=ALL-UNNAMED",
            "-classpath",
            f"{jar_path}{os.pathsep}{class_path}",
            "MainKt",
        ]


class SwiftProject(Project):
    language = "swift"
    example_path = CLIENTS_DIRECTORY / "swift" / "example" / "main.swift"
    typed_path = PROGRAMS_DIRECTORY / "swift" / "typed.swift"
    driver_path = PROGRAMS_DIRECTORY / "swift" / "driver.swift"
    main_name = "Sources/main.swift"
    generated_name = "Sources/Metrics.swift"
    invalid_calls = [
        "try metrics.recordQuotesAndMore(type: .absent)",
        "try metrics.recordQuotesAndMore(type: ClassTypeLabel.text)",
        'try metrics.recordLanguage("es", "linux")',
        'try metrics.recordLanguage(locale: "es")',
        'try metrics.setTabs(count: "42")',
        "try metrics.recordLaunches()",
    ]

    def install_package(self) -> None:
        self.run_command(CLIENTS_DIRECTORY / "swift" / "build")
        manifest = (self.example_path.parent / "Package.swift").read_text()
        self.write_file("Package.swift", manifest.replace("$CHECKOUT", str(REPOSITORY)))

    def compile_program(self) -> Command:
        self.run_command("swift", "build", "-Xswiftc", "-warnings-as-errors")
        program = self.directory / ".build" / "debug" / "application"
        # `.ci/install-swift` creates the launcher.
        return ["swift-launcher", program] if shutil.which("swift-launcher") else [program]


class PythonProject(Project):
    language = "python"
    example_path = CLIENTS_DIRECTORY / "python" / "example" / "main.py"
    typed_path = PROGRAMS_DIRECTORY / "python" / "typed.py"
    driver_path = PROGRAMS_DIRECTORY / "python" / "driver.py"
    main_name = "main.py"
    generated_name = "metrics.py"
    invalid_calls = [
        'metrics.record_quotes_and_more(type="absent")',
        'metrics.record_class(self_="a", in_="b", client="init", type="default")',
        'metrics.record_language("es", "linux")',
        'metrics.record_language(locale="es")',
        'metrics.set_tabs(count="42")',
        "metrics.record_launches()",
    ]

    def install_package(self) -> None:
        package_directory = CLIENTS_DIRECTORY / "python"
        run_command(
            "maturin", "build", "--profile", "dev", "--out", self.directory, directory=package_directory
        )
        self.run_command(sys.executable, "-m", "venv", "environment")
        self.run_command("environment/bin/pip", "install", "--no-index", *self.directory.glob("*.whl"))

    def compile_program(self) -> Command:
        interpreter = self.directory / "environment" / "bin" / "python"
        self.run_command("mypy", "--strict", "--python-executable", interpreter, self.main_name)
        return [interpreter, self.directory / self.main_name]


PROJECT_CLASSES = [RustProject, TypescriptProject, KotlinProject, SwiftProject, PythonProject]
