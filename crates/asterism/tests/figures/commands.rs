//! Checks the tables and the JSON that the commands print.

use asterism_deployment::ClusterFile;
use tokio::process::Command;

use crate::Case;
use crate::claims::{Bounds, Claim};
use crate::fixture::{ADMIN_TOKEN, Fixture};
use crate::model::{Query, format_metric_name};

pub fn write_cluster_file(fixture: &Fixture) {
    let file = ClusterFile {
        operator_urls: vec![fixture.url.clone()],
        operator_token: ADMIN_TOKEN.into(),
        ..ClusterFile::default()
    };
    let path = fixture.directory.path().join("cluster.json");
    std::fs::write(path, serde_json::to_string(&file).unwrap()).unwrap();
}

/// Returns the standard output, which is `None` after a failure, and the standard error.
pub async fn run_command(fixture: &Fixture, arguments: &[String]) -> (Option<String>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_asterism"));
    command
        .args(arguments)
        .env("ASTERISM_DIRECTORY", fixture.directory.path());
    let output = command.env_remove("ASTERISM_TOKEN").output().await.unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    (output.status.success().then_some(stdout), stderr)
}

impl Case<'_> {
    pub async fn check_commands(&mut self) {
        let (query, versions) = (self.query.clone(), [self.query.version_index]);
        let (table, notes) = self.run_query("query", &[]).await;
        assert!(
            notes.contains(&format!(" are {}.", self.get_finality())),
            "{notes}"
        );
        for cells in split_table(&table.expect(&notes)) {
            let claim = parse_claim(&cells[1], &cells[2], &cells[3]);
            self.check_claim("query table", &query, &versions, &cells[0], claim);
        }
        let (text, notes) = self
            .run_query("export", &["--labels".into(), "--allow-incomplete".into()])
            .await;
        self.check_exported_breakdown(&text.expect(&notes));

        let mut options = Vec::from_iter(
            self.list_values()
                .iter()
                .map(|value| format!("--value={value}")),
        );
        let (table, notes) = self.run_query("trend", &options).await;
        let has_counts = self.check_trend_table(&table.expect(&notes));
        options.push("--json".into());
        let (text, notes) = self.run_query("trend", &options).await;
        self.check_trend(&text.expect(&notes).parse().unwrap());
        let (table, notes) = self.run_query("trend", &[]).await;
        assert_eq!(
            table.is_some_and(|table| self.check_trend_table(&table)),
            has_counts,
            "{notes}"
        );
    }

    /// Returns whether the table has a count.
    fn check_trend_table(&mut self, table: &str) -> bool {
        let (versions, mut has_counts) = (self.model.list_joined_versions(&self.query), false);
        for cells in split_table(table) {
            let query = Query {
                epoch: cells[1].parse().unwrap(),
                ..self.query.clone()
            };
            assert_eq!(cells[5], self.model.finalities[&query.epoch]);
            let claim = parse_claim(&cells[3], &cells[4], &cells[6]);
            has_counts |= claim.is_published;
            self.check_claim("trend table", &query, &versions, &cells[0], claim);
        }
        has_counts
    }

    async fn run_query(&self, name: &str, options: &[String]) -> (Option<String>, String) {
        let mut parameters = self.query.list_parameters(self.model);
        parameters.push(("metric", format_metric_name(self.query.version_index)));
        parameters.push(("epoch", self.query.epoch.to_string()));
        let selection = Vec::from_iter(
            parameters
                .iter()
                .map(|(name, value)| format!("--{name}={value}")),
        );
        run_command(
            self.fixture,
            &[&[name.to_owned()], &selection[..], options].concat(),
        )
        .await
    }
}

/// Returns the cells of each row of the first table.
fn split_table(text: &str) -> Vec<Vec<String>> {
    let split_line = |line: &str| {
        let cells = line
            .split("  ")
            .map(str::trim)
            .filter(|cell| !cell.is_empty());
        cells.map(String::from).collect()
    };
    (text.lines().skip(1).take_while(|line| !line.is_empty()))
        .map(split_line)
        .collect()
}

fn parse_claim(clients: &str, reports: &str, share: &str) -> Claim {
    let Bounds(min_percent, max_percent) = parse_bounds(share);
    let share = Bounds(min_percent / 100.0, max_percent / 100.0);
    match clients {
        "-" => Claim::from_absence(f64::INFINITY, share),
        "not collected" => Claim::from_absence(0.0, share),
        _ => Claim {
            is_published: true,
            clients: parse_bounds(clients),
            reports: parse_bounds(reports),
            share,
        },
    }
}

fn parse_bounds(cell: &str) -> Bounds {
    let parse_number = |text: &str| text.trim_end_matches('%').parse().expect(cell);
    match (cell.strip_prefix('≥'), cell.split_once(" to ")) {
        _ if cell == "-" => Bounds::UNKNOWN,
        (Some(min), _) => Bounds(parse_number(min), f64::INFINITY),
        (_, Some((min, max))) => Bounds(parse_number(min), parse_number(max)),
        _ => Bounds(parse_number(cell), parse_number(cell)),
    }
}
