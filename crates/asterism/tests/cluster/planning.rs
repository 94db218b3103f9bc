//! `plan`.

use serde_json::Value;

use crate::harness::{TestCluster, TestDirectory};

#[tokio::test]
async fn plan_counts_clients_and_moves_the_rare_attribute_inward() {
    let directory = TestDirectory::new();
    let mut text = "\u{feff}Beta sample\r\n\r\nClient ID;Device;Locale\r\n".to_owned();
    for client in (0..80).chain(0..80) {
        let locale = if client < 50 { "en-US" } else { "es-MX" };
        text += &format!("{client};model {client};{locale}\r\n");
    }
    directory.write_file("sample.csv", &text);
    let plan: Value =
        serde_json::from_str(&directory.run_command("plan sample.csv --json").await).unwrap();
    assert_eq!(plan["sample_client_count"], 80);
    let outer_layer = &plan["suggested_order"][0];
    assert_eq!(outer_layer["attribute"], "locale");
    assert!((outer_layer["revealed_share"].as_f64().unwrap() - 50.0 / 80.0).abs() < 1e-9);

    directory
        .assert_failure("plan sample.csv --fleet-size 79", "the sample's 80 clients")
        .await;
    directory
        .assert_failure(
            "plan sample.csv --attributes locale,city",
            "no column \"city\"",
        )
        .await;
}

#[tokio::test]
async fn plan_predicts_the_width_of_a_share_for_each_prefix_length() {
    let directory = TestDirectory::new();
    let rows = [("de,off\n", 90), ("de,on\n", 10), ("fr,on\n", 25)];
    let text = rows.map(|(row, count)| row.repeat(count)).concat();
    directory.write_file("sample.csv", &format!("locale,feature\n{text}"));
    let output = directory.run_command("plan sample.csv").await;
    // 35 of all 125 reports are sealed at depth 2, and 10 of the 100 with a published locale.
    assert!(output.contains("72.0%   28.0%  10.0%\n"), "{output}");
}

#[tokio::test]
async fn plan_and_submit_read_every_file_alike() {
    let cluster = TestCluster::start("").await;
    let directory = &cluster.directory;
    let commands = [
        "plan input.csv --json",
        "submit --metric extensions input.csv --dry-run",
    ];
    let header = "install_age,locale,count,client_id\n";
    let rows: String = (0..60).map(|index| format!("new,de,1,{index}\n")).collect();
    let commas = ",".repeat(2 << 20);
    for (contents, expected) in [
        (
            format!("{header}{rows},,60,Total\n"),
            "line 62: client_id is \"Total\"",
        ),
        (
            format!("{header},,0,Grand total:\n{rows}"),
            "line 2: client_id is \"Grand total:\"",
        ),
        (
            format!("{header}{rows}Total,,60,60\n"),
            "line 62: delete this summary row",
        ),
        (
            format!("{header}{rows}new,de,1, \n"),
            "line 62: client_id is empty",
        ),
        (
            format!("{header}{rows}{commas}"),
            "line 62: the row exceeds",
        ),
        (
            format!("Export,by,week,and team\n{header}{rows}"),
            "line 1: the line looks like a row",
        ),
        (commas.clone(), "line 1: the row exceeds"),
        (header.to_owned(), "no row below its header"),
    ] {
        directory.write_file("input.csv", &contents);
        for command in commands {
            directory.assert_failure(command, expected).await;
        }
    }

    // The title has several cells, and "total" is a value of the first attribute.
    let contents = format!("Export,by,week\n{header}total,,1,60\n{rows}");
    directory.write_file("input.csv", &contents);
    let plan = directory.run_json_command(commands[0], "").await;
    assert_eq!(plan["sample_client_count"], 61);
    assert_eq!(directory.run_command(commands[1]).await.lines().count(), 61);
}
