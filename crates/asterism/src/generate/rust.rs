//! Rust: a struct per metric, whose fields are the attributes.

use super::names::Identifier;
use super::text::{EscapeSyntax, format_comment, quote_text};
use super::{Api, DEFINITIONS_COMMENT, Enumeration, Method, Parameter, ParameterKind, format_each};

const RESERVED_NAMES: &str = "abstract as async await become box break const continue crate do \
    dyn else enum extern false final fn for gen if impl in let loop macro match mod move mut \
    override priv pub ref return self static struct super trait true try type typeof unsafe \
    unsized use virtual where while yield Self";

pub fn format_api(api: &Api) -> String {
    let chunks = format_each(&api.definition_chunks, "", |chunk| {
        format!("    {},\n", quote(chunk))
    });
    let enumerations = format_each(&api.enumerations, "", format_enumeration);
    let structs = format_each(&api.methods, "", format_struct);
    format!(
        r#"
#![allow(dead_code, clippy::all)]

use asterism_client::{{ClientError, Operation, Recorder, Recording}};

/// {DEFINITIONS_COMMENT}
pub const DEFINITIONS: &str = concat!(
{chunks});
{enumerations}{structs}"#
    )
}

fn format_enumeration(enumeration: &Enumeration) -> String {
    let (type_name, labels) = (&enumeration.type_name, &enumeration.labels);
    let (comment, parser_comment) = (&enumeration.comment, enumeration.describe_parser());
    let format_name = |identifier: &Identifier| {
        super::names::escape_name(identifier.to_pascal_case(), RESERVED_NAMES)
    };
    let variants = format_each(labels, "", |(identifier, label)| {
        let comment = format_comment(&quote(label));
        format!("    /// {comment}\n    {},\n", format_name(identifier))
    });
    let text_arms = format_each(labels, "", |(identifier, label)| {
        let (name, label) = (format_name(identifier), quote(label));
        format!("            Self::{name} => {label},\n")
    });
    let (result_type, start, end, default) = match enumeration.fallback_index {
        Some(index) => (
            "Self",
            "",
            "",
            format!("Self::{}", format_name(&labels[index].0)),
        ),
        None => ("Option<Self>", "Some(", ")", "None".into()),
    };
    let parser_arms = format_each(labels, "", |(identifier, label)| {
        let (name, label) = (format_name(identifier), quote(label));
        format!("            {label} => {start}Self::{name}{end},\n")
    });
    format!(
        r#"
/// {comment}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum {type_name} {{
{variants}}}

impl {type_name} {{
    /// Returns the label's text.
    pub fn as_str(self) -> &'static str {{
        match self {{
{text_arms}        }}
    }}

    /// {parser_comment}
    pub fn from_text(text: &str) -> {result_type} {{
        match text {{
{parser_arms}            _ => {default},
        }}
    }}
}}
"#
    )
}

fn format_struct(method: &Method) -> String {
    let (comment, verb, parameters) = (&method.comment, method.verb, &method.parameters);
    let (metric_name, type_name) = (&method.metric_name, method.identifier.to_pascal_case());
    let format_name =
        |parameter: &_| method.format_name(parameter, Identifier::to_snake_case, RESERVED_NAMES);
    let has_text =
        (parameters.iter()).any(|parameter| matches!(parameter.kind, ParameterKind::Text));
    let (lifetime, elided_lifetime) = if has_text { ("<'a>", "<'_>") } else { ("", "") };
    let fields = format_each(parameters, "", |parameter| {
        let (name, field_type) = (format_name(parameter), format_type(parameter));
        format!("    pub {name}: {field_type},\n")
    });
    let values = format_each(parameters, ", ", |parameter| match parameter.kind {
        ParameterKind::Label(_) => format!("self.{}.as_str().to_string()", format_name(parameter)),
        _ => format!("self.{}.to_string()", format_name(parameter)),
    });
    let (amount_parameter, amount, operation) = match verb {
        "add" => (", amount: i64", "amount", "Add(amount)"),
        "set" => ("", "", "Set"),
        _ => ("", "", "Record"),
    };
    format!(
        r#"
/// The attributes of the metric `{metric_name}`.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug)]
pub struct {type_name}Metric{lifetime} {{
{fields}}}

impl {type_name}Metric{elided_lifetime} {{
    /// {comment}
    pub fn {verb}(self, recorder: &Recorder{amount_parameter}) -> Result<(), ClientError> {{
        recorder.apply(self.to_recording({amount}))
    }}

    /// Returns the same call as an element for `Client::apply_batch`.
    pub fn to_recording(self{amount_parameter}) -> Recording {{
        Recording {{
            metric_name: "{metric_name}".to_string(),
            values: vec![{values}],
            operation: Operation::{operation},
        }}
    }}
}}
"#
    )
}

fn format_type(parameter: &Parameter) -> &str {
    match &parameter.kind {
        ParameterKind::Text => "&'a str",
        ParameterKind::Integer => "i64",
        ParameterKind::Number => "f64",
        ParameterKind::Label(type_name) => type_name,
    }
}

fn quote(text: &str) -> String {
    quote_text(text, EscapeSyntax::Braces)
}
