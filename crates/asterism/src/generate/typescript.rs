//! TypeScript: a method per metric, which takes an object. Labels are unions of strings.

use super::text::{EscapeSyntax, quote_text};
use super::{
    Api, DEFINITIONS_COMMENT, Enumeration, METRICS_COMMENT, Method, Parameter, ParameterKind,
    format_each,
};

pub fn format_api(api: &Api) -> String {
    let chunks = format_each(&api.definition_chunks, "", |chunk| {
        format!("  {},\n", quote(chunk))
    });
    let enumerations = format_each(&api.enumerations, "", format_enumeration);
    let methods = format_each(&api.methods, "", format_method);
    format!(
        r#"/* eslint-disable */

import type {{ Client }} from "asterism-client";

/** {DEFINITIONS_COMMENT} */
export const DEFINITIONS: string = [
{chunks}].join("");
{enumerations}
/** {METRICS_COMMENT} */
export class Metrics {{
  readonly #client: Client;

  constructor(client: Client) {{
    this.#client = client;
  }}
{methods}}}
"#
    )
}

fn format_enumeration(enumeration: &Enumeration) -> String {
    let (type_name, labels) = (&enumeration.type_name, &enumeration.labels);
    let (comment, parser_comment) = (&enumeration.comment, enumeration.describe_parser());
    let texts = format_each(labels, ", ", |(_, label)| quote(label));
    let (result_suffix, default) = match enumeration.fallback_index {
        Some(index) => ("", format!(" ?? {}", quote(&labels[index].1))),
        None => (" | undefined", String::new()),
    };
    format!(
        r#"
const all{type_name}s = [{texts}] as const;

/** {comment} */
export type {type_name} = (typeof all{type_name}s)[number];

/** {parser_comment} */
export function parse{type_name}(text: string): {type_name}{result_suffix} {{
  return all{type_name}s.find((label) => label === text){default};
}}
"#
    )
}

fn format_method(method: &Method) -> String {
    let (comment, verb, metric_name) = (&method.comment, method.verb, &method.metric_name);
    let name = method.identifier.to_pascal_case();
    let members = format_each(&method.parameters, "; ", |parameter| {
        let name = parameter.identifier.to_camel_case();
        format!("{name}: {}", format_type(parameter))
    });
    let values = format_each(&method.parameters, ", ", |parameter| {
        format!(
            "String(attributes.{})",
            parameter.identifier.to_camel_case()
        )
    });
    let mut parameters = Vec::from_iter(
        (!method.parameters.is_empty()).then(|| format!("attributes: {{ {members} }}")),
    );
    parameters.extend(method.has_amount().then(|| "amount = 1".into()));
    let (parameters, amount) = (
        parameters.join(", "),
        if method.has_amount() { ", amount" } else { "" },
    );
    format!(
        r#"
  /** {comment} */
  {verb}{name}({parameters}): Promise<void> {{
    return this.#client.{verb}("{metric_name}", [{values}]{amount});
  }}
"#
    )
}

fn format_type(parameter: &Parameter) -> &str {
    match &parameter.kind {
        ParameterKind::Text => "string",
        ParameterKind::Integer | ParameterKind::Number => "number",
        ParameterKind::Label(type_name) => type_name,
    }
}

fn quote(text: &str) -> String {
    quote_text(text, EscapeSyntax::Braces)
}
