//! The coverage of the questions that the user names, in total and per value, and the orders for them.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use asterism_simulator::plan::{Estimate, Planner, propose_orders};
use serde::Serialize;

use crate::terminal::{escape_value, format_list, format_table, print_line};

/// The ranks of the listed values, unless `--top` is given. The rarest value is listed too.
const DEFAULT_RANKS: [usize; 10] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000];

/// Attribute indexes. The first is the attribute whose values are listed.
pub struct Questions {
    attribute_lists: Vec<Vec<usize>>,
    /// The sample's reports by value, for each attribute that starts a question.
    report_counts: HashMap<usize, HashMap<String, usize>>,
}

#[derive(Serialize)]
pub struct ProposedOrder<'a> {
    attributes: Vec<&'a str>,
    questions: Vec<QuestionCoverage<'a>>,
}

#[derive(Serialize)]
struct QuestionCoverage<'a> {
    attributes: Vec<&'a str>,
    #[serde(flatten)]
    total: Coverage,
    values: Vec<ValueCoverage<'a>>,
}

#[derive(Serialize)]
struct ValueCoverage<'a> {
    value: &'a str,
    rank: usize,
    sample_report_count: usize,
    #[serde(flatten)]
    coverage: Coverage,
}

/// The share of the reports that reveal all of a question's attributes.
#[derive(Clone, Copy, Serialize)]
struct Coverage {
    given_order: Estimate,
    proposed_order: Estimate,
}

impl Questions {
    /// Each of `texts` is a comma-separated list of some of `names`.
    pub fn parse(texts: &[String], names: &[String]) -> Result<Self> {
        let mut questions = Self {
            attribute_lists: Vec::new(),
            report_counts: HashMap::new(),
        };
        for text in texts {
            let mut attributes = Vec::new();
            for name in text.split(',').map(str::trim) {
                let index = names
                    .iter()
                    .position(|other| other.eq_ignore_ascii_case(name));
                let index = index.with_context(|| {
                    format!(
                        "--question has {name:?}, expected one of: {}",
                        format_list(names)
                    )
                })?;
                ensure!(
                    !attributes.contains(&index),
                    "--question {text:?} repeats {name:?}"
                );
                attributes.push(index);
            }
            questions.report_counts.entry(attributes[0]).or_default();
            questions.attribute_lists.push(attributes);
        }
        Ok(questions)
    }

    pub fn add_report(&mut self, values: &[&str]) {
        for (&attribute, counts) in &mut self.report_counts {
            *counts.entry(values[attribute].to_owned()).or_default() += 1;
        }
    }

    /// `top_count` lists that many of the most common values of each question.
    pub fn propose_orders<'a>(
        &'a self,
        planner: &Planner,
        names: &'a [String],
        top_count: Option<usize>,
    ) -> Vec<ProposedOrder<'a>> {
        let list_names =
            |indexes: &[usize]| Vec::from_iter(indexes.iter().map(|&index| &*names[index]));
        let estimate_question = |&index: &usize| {
            let attributes = &self.attribute_lists[index];
            // The given order reveals the question's last attribute only inside all earlier ones.
            let given = Vec::from_iter(0..=attributes.iter().copied().fold(0, usize::max));
            QuestionCoverage {
                attributes: list_names(attributes),
                total: Coverage {
                    given_order: planner.estimate_share(&given),
                    proposed_order: planner.estimate_share(attributes),
                },
                values: self.estimate_values(planner, [&given, attributes], top_count),
            }
        };
        let proposals = propose_orders(&self.attribute_lists).into_iter();
        Vec::from_iter(proposals.map(|proposal| ProposedOrder {
            attributes: list_names(&proposal.order),
            questions: proposal.questions.iter().map(estimate_question).collect(),
        }))
    }

    fn estimate_values(
        &self,
        planner: &Planner,
        [given, proposed]: [&[usize]; 2],
        top_count: Option<usize>,
    ) -> Vec<ValueCoverage<'_>> {
        let mut counts = Vec::from_iter(&self.report_counts[&proposed[0]]);
        counts.sort_unstable_by_key(|&(value, count)| (std::cmp::Reverse(count), value));
        let is_listed = |rank: usize| match top_count {
            Some(top_count) => rank <= top_count,
            None => {
                counts.len() <= DEFAULT_RANKS.len()
                    || DEFAULT_RANKS.contains(&rank)
                    || rank == counts.len()
            }
        };
        let listed_counts = (1..).zip(&counts).filter(|&(rank, _)| is_listed(rank));
        Vec::from_iter(listed_counts.map(|(rank, &(value, &sample_report_count))| {
            let [given_order, proposed_order] = [given, proposed].map(|attributes| {
                (planner.estimate_value_share(attributes, proposed[0], value))
                    .expect("the value is from the sample")
            });
            ValueCoverage {
                value,
                rank,
                sample_report_count,
                coverage: Coverage {
                    given_order,
                    proposed_order,
                },
            }
        }))
    }
}

pub fn print_proposals(proposals: &[ProposedOrder]) -> Result<()> {
    for proposal in proposals {
        print_line(format_args!(
            "\nProposed order: {}",
            proposal.attributes.join(", ")
        ))?;
        proposal.questions.iter().try_for_each(print_question)?;
    }
    Ok(())
}

fn print_question(question: &QuestionCoverage) -> Result<()> {
    let format_row = |rank: String, value: String, coverage: Coverage| {
        let [given, proposed] = [coverage.given_order, coverage.proposed_order].map(|estimate| {
            let [share, low, high] =
                [estimate.revealed_share, estimate.low, estimate.high].map(|share| 100.0 * share);
            format!("{share:5.1}% ({low:.1} to {high:.1})")
        });
        [rank, value, given, proposed]
    };
    let total = format_row("all".into(), String::new(), question.total);
    let rows = (question.values.iter())
        .map(|row| format_row(row.rank.to_string(), escape_value(row.value), row.coverage));
    let header = [
        "rank",
        question.attributes[0],
        "given order",
        "proposed order",
    ];
    print_line(format_args!(
        "\nReports that reveal {}\n{}",
        question.attributes.join(" and "),
        format_table(header, [total].into_iter().chain(rows))
    ))
}
