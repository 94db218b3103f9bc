//! Checks the routes, with the parameters that the dashboard sends.

use std::collections::BTreeMap;

use reqwest::Method;
use serde_json::Value;

use crate::Case;
use crate::claims::{Bounds, Claim, read_finality};
use crate::fixture::READ_TOKEN;
use crate::model::{Query, format_metric_name};

impl Case<'_> {
    pub async fn check_api(&mut self) {
        let page = self.get_document("breakdown", &[]).await;
        self.check_page(&page);
        let mut parameters =
            Vec::from_iter(self.list_values().into_iter().map(|own| ("value", own)));
        self.check_series(&parameters).await;
        self.check_comparison(&parameters).await;
        parameters.extend([
            ("max_age_s", "30".into()),
            ("allow_unavailable", "true".into()),
        ]);
        let trend = self.get_document("trend", &parameters).await;
        self.check_trend(&trend);
        self.check_trend_values(&trend).await;
        let parameters = ["labels", "allow_incomplete"].map(|name| (name, "true".to_owned()));
        let text = self
            .fetch_text(
                "export",
                &self.query.list_parameters(self.model),
                &parameters,
            )
            .await;
        self.check_exported_breakdown(&text.unwrap());
        self.check_exported_rows(&self.fetch_text("export", &[], &parameters).await.unwrap());
    }

    /// Returns `None` for the status 422.
    async fn fetch_text(
        &self,
        route: &str,
        selection: &[(&str, String)],
        parameters: &[(&str, String)],
    ) -> Option<String> {
        let (epoch, name) = (
            self.query.epoch,
            format_metric_name(self.query.version_index),
        );
        let path = format!("/v1/epochs/{epoch}/metrics/{name}/{route}");
        let request = self
            .fixture
            .build_request(Method::GET, &path)
            .bearer_auth(READ_TOKEN);
        let response = request
            .query(selection)
            .query(parameters)
            .send()
            .await
            .unwrap();
        let (status, text) = (response.status().as_u16(), response.text().await.unwrap());
        assert!([200, 422].contains(&status), "{route}: {text}");
        (status == 200).then_some(text)
    }

    /// Returns null for the status 422.
    async fn get_document(&self, route: &str, parameters: &[(&str, String)]) -> Value {
        let text = self
            .fetch_text(route, &self.query.list_parameters(self.model), parameters)
            .await;
        text.map_or(Value::Null, |text| serde_json::from_str(&text).unwrap())
    }

    pub fn check_page(&mut self, page: &Value) {
        let (query, versions) = (self.query.clone(), [self.query.version_index]);
        assert_eq!(read_finality(page), self.get_finality());
        for value in self.list_values() {
            let row = (page["values"].as_array().unwrap().iter()).find(|row| row["value"] == value);
            let claim = Claim::from_list(page, row.unwrap_or(&Value::Null));
            self.check_claim("page", &query, &versions, &value, claim);
        }
        let truth = self.model.compute_truth(&query, &versions);
        let has_true_minimum = self.model.has_true_lower_bounds(versions[0], query.epoch);
        for interval in [&page["matching"]["clients"], &page["distinct_clients"]] {
            let Bounds(min, max) = Bounds::from_interval(interval);
            Bounds(if has_true_minimum { min } else { 0.0 }, max)
                .assert_contains(truth.clients as f64, page);
        }
        Bounds::from_interval(&page["matching"]["reports"])
            .assert_contains(truth.reports as f64, page);
        let coverage = page["revealed"]["reports"].as_f64().unwrap() / truth.reports as f64;
        Bounds::from_json(&page["coverage"], &page["max_coverage"]).assert_contains(coverage, page);
        self.check_statistics(&page["histogram"], &truth);
        if let Some(counted) = page["metric_reports"].get("counted") {
            let rows = self.model.list_visible_rows(versions[0], query.epoch);
            let first_rows = rows.iter().filter(|(row, _)| row.len() == 1);
            assert_eq!(
                *counted,
                first_rows.map(|(_, counts)| counts.1).sum::<u64>()
            );
        }
        self.record_check(
            "contradiction",
            page["constancy"]["is_contradicted"] == true,
        );
    }

    pub fn check_trend(&mut self, trend: &Value) {
        let versions = self.model.list_joined_versions(&self.query);
        let joined_count = trend["joined_metrics"].as_array().map_or(0, Vec::len);
        assert_eq!(joined_count + 1, versions.len(), "{trend}");
        let mut previous_counts = BTreeMap::new();
        for point in trend["points"].as_array().unwrap() {
            let epoch = point["epoch"].as_u64().unwrap() as u32;
            let query = Query {
                epoch,
                ..self.query.clone()
            };
            assert_eq!(read_finality(point), self.model.finalities[&epoch]);
            let has_true_bounds =
                (versions.iter()).all(|&index| self.model.has_true_lower_bounds(index, epoch));
            for (index, value) in trend["values"].as_array().unwrap().iter().enumerate() {
                let (value, figures) = (value.as_str().unwrap(), &point["counts"][index]);
                self.check_claim(
                    "trend",
                    &query,
                    &versions,
                    value,
                    Claim::from_list(point, figures),
                );
                let truth = self
                    .model
                    .compute_truth(&query.select_value(&query.attribute, value), &versions);
                let count = if has_true_bounds {
                    truth.clients as f64
                } else {
                    f64::NAN
                };
                if let Some(previous_count) = previous_counts.insert(index, count) {
                    Bounds::from_interval(&figures["change"])
                        .assert_contains(count / previous_count - 1.0, figures);
                }
            }
            self.check_statistics(
                &point["statistics"],
                &self.model.compute_truth(&query, &versions),
            );
        }
    }

    /// The dashboard's search must find exactly the values that have a count in the last point.
    async fn check_trend_values(&self, trend: &Value) {
        let list = self.get_document("trend-values", &[]).await;
        let point = trend["points"].as_array().unwrap().last().unwrap();
        for (index, value) in self.list_values().iter().enumerate() {
            let is_listed =
                (list["values"].as_array().unwrap().iter()).any(|row| row["value"] == *value);
            assert_eq!(
                is_listed,
                !point["counts"][index].is_null(),
                "{value}: {list}"
            );
        }
    }

    async fn check_series(&mut self, parameters: &[(&str, String)]) {
        let (query, versions) = (self.query.clone(), [self.query.version_index]);
        let text = self
            .fetch_text("series", &query.list_parameters(self.model), parameters)
            .await
            .unwrap();
        let find_sample = |name: &str, labels: &str| {
            let start = format!("asterism_result_{name}{{");
            let line =
                (text.lines()).find(|line| line.starts_with(&start) && line.contains(labels));
            line.map_or(Value::Null, |line| {
                line.rsplit(' ').next().unwrap().parse().unwrap()
            })
        };
        let find_bounds = |name: &str, labels: &str| {
            let [min, max] = ["min", "max"]
                .map(|bound| find_sample(name, &format!("{labels}bound=\"{bound}\"")));
            Bounds::from_json(&min, &max)
        };
        assert_eq!(
            find_sample("finality", &format!("\"{}\"", self.get_finality())),
            1.0
        );
        for value in self.list_values() {
            let labels = format!("value=\"{value}\",");
            let clients = find_bounds("clients", &labels);
            let claim = Claim {
                is_published: clients.0.is_finite(),
                clients,
                reports: Bounds::UNKNOWN,
                share: find_bounds("share_ratio", &labels),
            };
            self.check_claim("series", &query, &versions, &value, claim);
        }
        find_bounds("mean", "").assert_contains(
            self.model.compute_truth(&query, &versions).compute_mean(),
            &text,
        );
    }

    async fn check_comparison(&mut self, parameters: &[(&str, String)]) {
        let (query, version) = (
            self.query.clone(),
            &self.model.versions[self.query.version_index],
        );
        let mut names = version.metric.attributes().iter().map(|own| &own.name);
        let Some(by) =
            names.find(|&name| *name != query.attribute && !query.filters.contains_key(name))
        else {
            return;
        };
        let values = version.list_values(by);
        let group_parameters = [
            ("by", by.clone()),
            ("baseline", values[0].clone()),
            ("treatment", values[1].clone()),
        ];
        let comparison = self
            .get_document("compare", &[&group_parameters, parameters].concat())
            .await;
        if comparison.is_null() {
            return;
        }
        assert_eq!(read_finality(&comparison), self.get_finality());
        let compute_truth = |own: &Query| self.model.compute_truth(own, &[query.version_index]);
        let groups = [0, 1].map(|index| query.select_value(by, &values[index]));
        let mut has_unknown_ratio = false;
        for outcome in comparison["outcomes"].as_array().unwrap() {
            let [old, new] = groups
                .each_ref()
                .map(|group| match outcome["value"].as_str() {
                    None => compute_truth(group).compute_mean(),
                    Some(value) => {
                        compute_truth(&group.select_value(&query.attribute, value)).reports as f64
                            / compute_truth(group).reports as f64
                    }
                });
            for (name, truth) in [
                ("baseline", old),
                ("treatment", new),
                ("difference", new - old),
                ("relative_difference", new / old - 1.0),
            ] {
                Bounds::from_interval(&outcome[name]).assert_contains(truth, outcome);
            }
            if outcome["value"].is_null() {
                // The scores can be negative, so -100% is no limit.
                assert_ne!(outcome["relative_difference"]["min"], -1.0, "{outcome}");
                has_unknown_ratio = outcome["relative_difference"].is_null();
            }
        }
        self.record_check("signed comparison", has_unknown_ratio);
    }

    /// `text` is JSONL with the labels.
    pub fn check_exported_breakdown(&mut self, text: &str) {
        let (query, rows) = (self.query.clone(), self.parse_rows(text));
        for value in self.list_values() {
            let row = (rows.iter())
                .find(|row| *row["values"].as_array().unwrap().last().unwrap() == value);
            let claim = row.map_or(
                Claim::from_absence(f64::INFINITY, Bounds::UNKNOWN),
                Claim::from_figures,
            );
            self.check_claim("export", &query, &[query.version_index], &value, claim);
        }
    }

    fn check_exported_rows(&mut self, text: &str) {
        let (version_index, rows) = (self.query.version_index, self.parse_rows(text));
        let version = &self.model.versions[version_index];
        let mut counts = BTreeMap::new();
        for (index, row) in rows.iter().enumerate() {
            let values: Vec<String> = serde_json::from_value(row["values"].clone()).unwrap();
            let (value, prefix) = values.split_last().unwrap();
            let filters = version.name_values(prefix).into_iter();
            let query = Query {
                attribute: version.metric.attributes()[prefix.len()].name.clone(),
                filters: filters
                    .map(|(name, value)| (name, [value].into()))
                    .collect(),
                ..self.query.clone()
            };
            if index % 16 == 0 {
                self.check_claim(
                    "row",
                    &query,
                    &[version_index],
                    value,
                    Claim::from_figures(row),
                );
            }
            counts.insert(
                values,
                (
                    row["clients"].as_u64().unwrap(),
                    row["reports"].as_u64().unwrap(),
                ),
            );
        }
        assert_eq!(
            counts,
            self.model
                .list_visible_rows(version_index, self.query.epoch)
        );
    }

    fn parse_rows(&self, text: &str) -> Vec<Value> {
        let rows = Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap()));
        assert!(
            rows.iter().all(|row| row["counts"] == self.get_finality()),
            "{text}"
        );
        rows
    }
}
