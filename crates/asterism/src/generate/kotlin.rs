//! Kotlin: a method per metric, and a value class per enumeration.

use anyhow::{Result, ensure};

use super::names::Identifier;
use super::text::{EscapeSyntax, quote_text};
use super::{
    Api, DEFINITIONS_COMMENT, Enumeration, METRICS_COMMENT, Method, Parameter, ParameterKind,
    format_each,
};

const KEYWORDS: &str = "as break class continue do else false for fun if in interface is null \
    object package return super this throw true try typealias typeof val var when while";

pub fn format_api(api: &Api, package: Option<&str>) -> Result<String> {
    let package = package.map(format_package).transpose()?.unwrap_or_default();
    let chunks = format_each(&api.definition_chunks, "", |chunk| {
        format!("            {},\n", quote(chunk))
    });
    let enumerations = format_each(&api.enumerations, "", format_enumeration);
    let methods = format_each(&api.methods, "", format_method);
    Ok(format!(
        r#"@file:Suppress("ktlint", "UNUSED_PARAMETER")
{package}
import asterism.client.Client
{enumerations}
/** {METRICS_COMMENT} An empty `vararg` makes the attributes' names mandatory. */
class Metrics(private val client: Client) {{{methods}
    companion object {{
        /** {DEFINITIONS_COMMENT} */
        val DEFINITIONS: String = listOf(
{chunks}        ).joinToString("")
    }}
}}
"#
    ))
}

fn format_package(package: &str) -> Result<String> {
    let is_identifier = |part: &str| {
        part.starts_with(|first: char| first.is_ascii_alphabetic())
            && part
                .chars()
                .all(|symbol| symbol.is_ascii_alphanumeric() || symbol == '_')
    };
    ensure!(
        package.split('.').all(is_identifier),
        "--package is {package:?}, expected a name such as org.example.telemetry"
    );
    let parts = Vec::from_iter(package.split('.'));
    let name = format_each(&parts, ".", |part| {
        match KEYWORDS.split_whitespace().any(|keyword| keyword == *part) {
            true => format!("`{part}`"),
            false => part.to_string(),
        }
    });
    Ok(format!("\npackage {name}\n"))
}

fn format_enumeration(enumeration: &Enumeration) -> String {
    let (type_name, labels) = (&enumeration.type_name, &enumeration.labels);
    let (comment, parser_comment) = (&enumeration.comment, enumeration.describe_parser());
    let constants = format_each(labels, "", |(identifier, label)| {
        let (name, label) = (identifier.to_upper_snake_case(), quote(label));
        format!("        val {name}: {type_name} get() = {type_name}({label})\n")
    });
    let texts = format_each(labels, ", ", |(_, label)| quote(label));
    let (result_suffix, default) = match enumeration.fallback_index {
        Some(index) => ("", labels[index].0.to_upper_snake_case()),
        None => ("?", "null".into()),
    };
    // An enum class of over about 3,400 entries exceeds the JVM's limit on a method's size.
    format!(
        r#"
/** {comment} */
@JvmInline
value class {type_name} private constructor(val text: String) {{
    companion object {{
{constants}
        private val texts = setOf({texts})

        /** {parser_comment} */
        fun fromText(text: String): {type_name}{result_suffix} = if (text in texts) {type_name}(text) else {default}
    }}
}}
"#
    )
}

fn format_method(method: &Method) -> String {
    let (comment, verb, metric_name) = (&method.comment, method.verb, &method.metric_name);
    let name = method.identifier.to_pascal_case();
    let format_name =
        |parameter: &_| method.format_name(parameter, Identifier::to_camel_case, KEYWORDS);
    let mut parameters = Vec::from_iter(
        (method.parameters.iter())
            .map(|parameter| format!("{}: {}", format_name(parameter), format_type(parameter))),
    );
    parameters.extend(method.has_amount().then(|| "amount: Long = 1".into()));
    if parameters.len() > 1 {
        parameters.insert(0, "vararg _useNames: Unit".into());
    }
    let values = format_each(&method.parameters, ", ", |parameter| match parameter.kind {
        ParameterKind::Text => format_name(parameter),
        ParameterKind::Label(_) => format_name(parameter) + ".text",
        _ => format_name(parameter) + ".toString()",
    });
    let (parameters, amount) = (
        parameters.join(", "),
        if method.has_amount() { ", amount" } else { "" },
    );
    format!(
        r#"
    /** {comment} */
    fun {verb}{name}({parameters}) {{
        this.client.{verb}("{metric_name}", listOf({values}){amount})
    }}
"#
    )
}

fn format_type(parameter: &Parameter) -> &str {
    match &parameter.kind {
        ParameterKind::Text => "String",
        ParameterKind::Integer => "Long",
        ParameterKind::Number => "Double",
        ParameterKind::Label(type_name) => type_name,
    }
}

fn quote(text: &str) -> String {
    quote_text(text, EscapeSyntax::Kotlin)
}
