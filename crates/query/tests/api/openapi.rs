//! The API against its OpenAPI description.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use asterism_protocol::Mode;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::plaintext::*;

/// Also refuses members that the description lacks.
fn validate_document(description: &Value, schema: &Value, document: &Value) {
    fn close_objects(schema: &mut Value) {
        if let Some(object) = schema.as_object_mut() {
            if object.contains_key("properties") {
                object.entry("additionalProperties").or_insert(false.into());
            }
            object.values_mut().for_each(close_objects);
        }
    }
    let mut root = json!({"allOf": [schema], "components": description["components"]});
    close_objects(&mut root["allOf"][0]);
    close_objects(&mut root["components"]);
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:api", root).unwrap();
    let index = compiler.compile("urn:api", &mut schemas).unwrap();
    if let Err(error) = schemas.validate(document, index) {
        panic!("{document}: {error:#}");
    }
}

fn get_example(name: &str) -> &'static str {
    match name {
        "epoch" => "7",
        "name" => "usage",
        "attribute" => "count",
        "by" => "locale",
        "baseline" => "de",
        "treatment" => "fr",
        "prefix" => "a",
        "filter" => "count=[5,10)",
        "value" => "[5,10)",
        "format" => "csv",
        "cursor" => "",
        _ => "1",
    }
}

fn build_body(path: &str) -> Value {
    match path.rsplit('/').next().unwrap() {
        "metrics" => json!({
            "metrics": [{"name": "new", "attributes": [{"name": "a"}]}],
            "annotations": {"new": {"constant_attributes": ["a"]}},
        }),
        "hidden-rows" => json!({"values": ["a"]}),
        "expire" => json!({"through_epoch": 0, "allow_unarchived": true}),
        "recover" => json!({"lost_nodes": [2]}),
        "confirm" => json!({"unix_ms": 1}),
        "acknowledge" => json!({"code": "disk_full"}),
        "replication-factor" => json!({"replication_factor": 3}),
        "shard-count" => json!({"shard_count": null}),
        "drain-timeout" => json!({"drain_timeout_s": 60}),
        "schedules" => {
            json!({"name": "daily", "id": 1, "origin_s": 0, "length_s": 10, "grace_period_s": 1})
        }
        "nodes" => json!({"id": 2, "peer_address": "a:1", "zone": "", "is_storage": true}),
        _ => panic!("{path} has no example body"),
    }
}

/// Sends the required parameters and `optional_name`, and validates the response. Returns whether it succeeded.
async fn check_request(
    fixture: &Fixture,
    description: &Value,
    path: &str,
    method: &str,
    optional_name: &Value,
) -> bool {
    let operation = &description["paths"][path][method];
    let (mut url, mut query) = (
        path.to_owned(),
        form_urlencoded::Serializer::new(String::new()),
    );
    for parameter in operation["parameters"].as_array().unwrap() {
        let name = parameter["name"].as_str().unwrap();
        let is_boolean = parameter["schema"]["type"] == "boolean";
        let example = if is_boolean {
            "true"
        } else {
            get_example(name)
        };
        if parameter["in"] == "path" {
            url = url.replace(&format!("{{{name}}}"), example);
        } else if parameter["required"] == true
            || optional_name == name
            || (name == "attribute" && optional_name != "depth")
        {
            query.append_pair(name, example);
        }
    }
    let url = format!("{url}?{}", query.finish());
    let mut request = fixture.build_request(method.to_uppercase().parse().unwrap(), &url);
    if let Some(schema) = operation.pointer("/requestBody/content/application~1json/schema") {
        validate_document(description, schema, &build_body(path));
        request = request.json(&build_body(path));
    }
    let response = request.bearer_auth(ADMIN_TOKEN).send().await.unwrap();
    let (status, media_type) = (
        response.status(),
        response.headers().get("content-type").cloned(),
    );
    let body = response.bytes().await.unwrap();
    // The state of the fixture can refuse a well-formed request.
    assert!(
        status.is_success() || status == 422,
        "{method} {url}: {body:?}"
    );
    let expected = &operation["responses"][if status.is_success() {
        status.as_str()
    } else {
        "default"
    }];
    assert!(expected.is_object(), "{method} {url}: {status}");
    if let Some(media_type) = media_type {
        let mut contents = expected["content"].as_object().unwrap().iter();
        let (_, content) = contents
            .find(|(name, _)| media_type.as_bytes().starts_with(name.as_bytes()))
            .expect(&url);
        if let Some(schema) = content.get("schema") {
            validate_document(description, schema, &serde_json::from_slice(&body).unwrap());
        }
    }
    status.is_success()
}

#[tokio::test]
async fn every_operation_takes_its_parameters_and_answers_as_described() {
    let (fixture, _) = start_with_buckets(5).await;
    fixture.cluster.has_status.store(true, SeqCst);
    let groups = ["de", "fr"].map(|locale| (60, ["a", locale, "[5,10)"]));
    [6, EPOCH]
        .into_iter()
        .for_each(|epoch| publish_groups(&fixture, epoch, &groups));
    let description: Value = fixture.get_json("/v1/openapi.json").await;
    let (mut ids, mut successful_ids) = (BTreeSet::new(), BTreeSet::new());
    for mode in [Mode::AllValues, Mode::DifferentiallyPrivate] {
        fixture
            .cluster
            .update_view(|view| view.metrics[0] = view.metrics[0].clone().with_mode(mode).unwrap());
        update_record(&fixture, |record| {
            record.annotations.constant_attributes = ["age".into()].into();
            record.hidden_rows = [vec![mode.as_str().into()]].into();
        });
        for (path, methods) in description["paths"].as_object().unwrap() {
            for (method, operation) in methods.as_object().unwrap() {
                let id = operation["operationId"].as_str().unwrap();
                assert!(
                    ids.insert(id) || mode != Mode::AllValues,
                    "{id} is repeated"
                );
                let parameters = operation["parameters"].as_array().unwrap().iter();
                let names = parameters.filter(|parameter| parameter["required"] == false);
                let names = Vec::from_iter(names.map(|parameter| &parameter["name"]));
                for name in names
                    .iter()
                    .copied()
                    .chain(names.is_empty().then_some(&Value::Null))
                {
                    if check_request(&fixture, &description, path, method, name).await {
                        successful_ids.insert(id);
                    }
                }
            }
        }
    }
    assert!(ids.len() > 30 && ids.contains("get_comparison"), "{ids:?}");
    assert_eq!(successful_ids, ids);
}
