//! `plan`.

use serde_json::Value;

use crate::harness::TestDirectory;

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
