//! Swift: a method per metric, with argument labels, and an enum per enumeration.

use super::names::{Identifier, escape_name};
use super::text::{EscapeSyntax, quote_text};
use super::{
    Api, DEFINITIONS_COMMENT, Enumeration, METRICS_COMMENT, Method, Parameter, ParameterKind,
    format_each,
};

const RESERVED_NAMES: &str = "allCases as associatedtype async await borrowing break case catch \
    class consuming continue default defer deinit do else enum extension fallthrough false \
    fileprivate for func guard hashValue if import in init inout internal is let nil operator \
    precedencegroup private protocol public rawValue repeat rethrows return self static struct \
    subscript super switch throw throws true try typealias var where while";

pub fn format_api(api: &Api) -> String {
    let chunks = format_each(&api.definition_chunks, "", |chunk| {
        format!("    {},\n", quote(chunk))
    });
    let enumerations = format_each(&api.enumerations, "", format_enumeration);
    let methods = format_each(&api.methods, "", format_method);
    format!(
        r#"// swift-format-ignore-file

import AsterismClient
{enumerations}
/// {METRICS_COMMENT}
struct Metrics: Sendable {{
  /// {DEFINITIONS_COMMENT}
  static let definitions = ([
{chunks}  ] as [String]).joined()

  let client: Client
{methods}}}
"#
    )
}

fn format_enumeration(enumeration: &Enumeration) -> String {
    let (type_name, labels) = (&enumeration.type_name, &enumeration.labels);
    let (comment, parser_comment) = (&enumeration.comment, enumeration.describe_parser());
    let format_name =
        |identifier: &Identifier| escape_name(identifier.to_camel_case(), RESERVED_NAMES);
    let cases = format_each(labels, "", |(identifier, label)| {
        format!("  case {} = {}\n", format_name(identifier), quote(label))
    });
    let (failure_mark, default) = match enumeration.fallback_index {
        Some(index) => (
            "",
            format!("self = {type_name}.{}", format_name(&labels[index].0)),
        ),
        None => ("?", "return nil".into()),
    };
    // `==` would also accept another Unicode normalization, which is another label.
    format!(
        r#"
/// {comment}
enum {type_name}: String, CaseIterable, Sendable {{
{cases}
  /// {parser_comment}
  init{failure_mark}(text: String) {{
    if let label = Self.allCases.first(where: {{ $0.rawValue.utf8.elementsEqual(text.utf8) }}) {{
      self = label
    }} else {{
      {default}
    }}
  }}
}}
"#
    )
}

fn format_method(method: &Method) -> String {
    let (comment, verb, metric_name) = (&method.comment, method.verb, &method.metric_name);
    let name = method.identifier.to_pascal_case();
    let format_name =
        |parameter: &_| method.format_name(parameter, Identifier::to_camel_case, RESERVED_NAMES);
    let mut parameters = Vec::from_iter(
        (method.parameters.iter())
            .map(|parameter| format!("{}: {}", format_name(parameter), format_type(parameter))),
    );
    parameters.extend(method.has_amount().then(|| "amount: Int64 = 1".into()));
    let values = format_each(&method.parameters, ", ", |parameter| match parameter.kind {
        ParameterKind::Text => format_name(parameter),
        ParameterKind::Label(_) => format_name(parameter) + ".rawValue",
        _ => format!("String({})", format_name(parameter)),
    });
    let arguments = match method.has_amount() {
        true => format!("leadingValues: [{values}], amount: amount"),
        false => format!("values: [{values}]"),
    };
    let parameters = parameters.join(", ");
    format!(
        r#"
  /// {comment}
  func {verb}{name}({parameters}) throws {{
    try self.client.{verb}(metricName: "{metric_name}", {arguments})
  }}
"#
    )
}

fn format_type(parameter: &Parameter) -> &str {
    match &parameter.kind {
        ParameterKind::Text => "String",
        ParameterKind::Integer => "Int",
        ParameterKind::Number => "Double",
        ParameterKind::Label(type_name) => type_name,
    }
}

fn quote(text: &str) -> String {
    quote_text(text, EscapeSyntax::Braces)
}
