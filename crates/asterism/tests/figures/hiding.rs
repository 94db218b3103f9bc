//! What `rows hide` and `rows unhide` say about the other versions of a metric.

use std::sync::Arc;

use asterism_protocol::{Attribute, Metric};

use crate::commands::{run_command, write_cluster_file};
use crate::fixture::{EPOCH, Fixture};

#[tokio::test]
async fn commands_name_each_version_and_what_it_still_shows() {
    let fixture = Fixture::start().await;
    write_cluster_file(&fixture);
    let versions = [
        &["text"][..],
        &["text", "os"],
        &["os", "text"],
        &["os", "text", "size"],
    ];
    fixture.cluster.update_view(|view| {
        view.metrics.clear();
        for (index, names) in versions.into_iter().enumerate() {
            let attributes = names.iter().map(|&name| Attribute::new(name, 20));
            let metric = Metric::new(format!("m{index}"), 50, attributes.collect()).unwrap();
            let record = Arc::make_mut(&mut view.metric_records)
                .entry(metric.id())
                .or_default();
            record.annotations.supersedes = index.checked_sub(1).map(|index| format!("m{index}"));
            record
                .hidden_rows
                .extend((index == 0).then(|| vec!["abuse".into()]));
            view.metrics.push(metric);
        }
    });
    let run_line = async |line: &str| {
        let (stdout, stderr) =
            run_command(&fixture, &Vec::from_iter(line.split(' ').map(String::from))).await;
        stdout.ok_or(stderr)
    };
    let output = run_line("rows hide --metric m2 --value linux --value name --allow-unpublished")
        .await
        .unwrap();
    for expected in [
        "The version m0 lacks one of its attributes",
        "hidden in the version m1 too, whose other order",
        "hidden in the version m3 too.",
    ] {
        assert!(output.contains(expected), "{output}");
    }
    let error = run_line("rows unhide --metric m2 --value linux --value abuse")
        .await
        .unwrap_err();
    assert!(error.contains("the version m0 hides it"), "{error}");
}

#[tokio::test]
async fn unhide_is_safe_to_repeat_but_refuses_a_mistyped_value() {
    let fixture = Fixture::start_with(&["a"], 1, |_| {}).await.unwrap();
    write_cluster_file(&fixture);
    fixture.cluster.add_row(EPOCH, 0, &["linux"], (50, 50));
    for (value, is_success) in [("linux", true), ("linus", false)] {
        let arguments = ["rows", "unhide", "--metric", "usage", "--value", value];
        let (stdout, stderr) = run_command(&fixture, &arguments.map(String::from)).await;
        assert_eq!(stdout.is_some(), is_success, "{stderr}");
    }
    assert_eq!(fixture.cluster.commands.lock().len(), 2);
}
