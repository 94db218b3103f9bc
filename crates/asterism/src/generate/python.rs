//! Python: a method per metric, with keyword-only parameters. Labels are `Literal` types.

use super::names::Identifier;
use super::text::{EscapeSyntax, quote_text};
use super::{
    Api, DEFINITIONS_COMMENT, Enumeration, METRICS_COMMENT, Method, Parameter, ParameterKind,
    format_each,
};

const RESERVED_NAMES: &str = "and as assert async await break class continue def del elif else \
    except finally for from global if import in is lambda nonlocal not or pass raise return self \
    try while with yield";

pub fn format_api(api: &Api) -> String {
    let chunks = format_each(&api.definition_chunks, "", |chunk| {
        format!("    {}\n", quote(chunk))
    });
    let enumerations = format_each(&api.enumerations, "", format_enumeration);
    let methods = format_each(&api.methods, "", format_method);
    format!(
        r#"# fmt: off
# ruff: noqa

import typing

from asterism_client import Client

# {DEFINITIONS_COMMENT}
DEFINITIONS = (
{chunks})
{enumerations}

class Metrics:
    "{METRICS_COMMENT}"

    def __init__(self, client: Client) -> None:
        self._client = client
{methods}"#
    )
}

fn format_enumeration(enumeration: &Enumeration) -> String {
    let (type_name, labels) = (&enumeration.type_name, &enumeration.labels);
    let (comment, parser_comment) = (&enumeration.comment, enumeration.describe_parser());
    let name = enumeration.identifier.to_snake_case();
    let texts = format_each(labels, ", ", |(_, label)| quote(label));
    let (result_suffix, default) = match enumeration.fallback_index {
        Some(index) => ("", quote(&labels[index].1)),
        None => (" | None", "None".into()),
    };
    format!(
        r#"

# {comment}
{type_name} = typing.Literal[{texts}]


def parse_{name}_label(text: str) -> {type_name}{result_suffix}:
    "{parser_comment}"
    return typing.cast({type_name}, text) if text in typing.get_args({type_name}) else {default}
"#
    )
}

fn format_method(method: &Method) -> String {
    let (comment, verb, metric_name) = (quote(&method.comment), method.verb, &method.metric_name);
    let name = method.identifier.to_snake_case();
    let format_name =
        |parameter: &_| method.format_name(parameter, Identifier::to_snake_case, RESERVED_NAMES);
    let (amount_parameter, amount) = match method.has_amount() {
        true => (", amount: int = 1", ", amount"),
        false => ("", ""),
    };
    let keyword_marker = if method.parameters.is_empty() {
        ""
    } else {
        ", *"
    };
    let parameters = format_each(&method.parameters, "", |parameter| {
        format!(", {}: {}", format_name(parameter), format_type(parameter))
    });
    let values = format_each(&method.parameters, ", ", format_name);
    format!(
        r#"
    def {verb}_{name}(self{keyword_marker}{parameters}{amount_parameter}) -> None:
        {comment}
        self._client.{verb}("{metric_name}", [{values}]{amount})
"#
    )
}

fn format_type(parameter: &Parameter) -> &str {
    match &parameter.kind {
        ParameterKind::Text => "str",
        ParameterKind::Integer => "int",
        ParameterKind::Number => "float",
        ParameterKind::Label(type_name) => type_name,
    }
}

fn quote(text: &str) -> String {
    quote_text(text, EscapeSyntax::Python)
}
