//! An operation of the API. The router and the OpenAPI description are both built from a list of them.

use std::sync::Arc;

use asterism_http::Problem;
use axum::extract::Request;
use axum::handler::Handler;
use axum::http::Method;
use axum::middleware::{self, Next};
use axum::routing::{MethodRouter, on};
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use super::Services;
use super::parameters::Parameters;
use crate::documents::schemas;

type SchemaBuilder = fn(&mut SchemaGenerator) -> Schema;

pub struct Operation {
    pub path: String,
    method: Method,
    /// The name of the handler.
    id: &'static str,
    summary: &'static str,
    handler: MethodRouter<Arc<Services>>,
    parameters: Vec<Parameter>,
    body: Option<SchemaBuilder>,
    output: Output,
}

enum Output {
    NoContent,
    Json(SchemaBuilder),
    /// Has the possible media types.
    File(Vec<&'static str>),
}

/// A parameter of the query string.
#[derive(Clone, Copy)]
pub struct Parameter {
    name: &'static str,
    description: &'static str,
    build_schema: SchemaBuilder,
    is_required: bool,
}

impl Parameter {
    /// A `Vec` is a repeated parameter.
    pub const fn new<T: JsonSchema>(name: &'static str, description: &'static str) -> Self {
        Self {
            name,
            description,
            build_schema: SchemaGenerator::subschema_for::<T>,
            is_required: false,
        }
    }

    pub const fn into_required(self) -> Self {
        Self {
            is_required: true,
            ..self
        }
    }
}

impl Operation {
    /// By default, an operation takes no parameter and no body, and answers 204.
    pub fn new<H: Handler<T, Arc<Services>>, T: 'static>(
        method: Method,
        path: impl Into<String>,
        handler: H,
        summary: &'static str,
    ) -> Self {
        let filter = method
            .clone()
            .try_into()
            .expect("the method is a standard one");
        Self {
            path: path.into(),
            method,
            id: std::any::type_name::<H>()
                .rsplit("::")
                .next()
                .unwrap_or_default(),
            summary,
            handler: on(filter, handler),
            parameters: Vec::new(),
            body: None,
            output: Output::NoContent,
        }
    }

    pub fn with_parameters(mut self, parameters: &[Parameter]) -> Self {
        self.parameters.extend(parameters);
        self
    }

    pub fn with_body<T: JsonSchema>(self) -> Self {
        Self {
            body: Some(SchemaGenerator::subschema_for::<T>),
            ..self
        }
    }

    pub fn with_json_output<T: JsonSchema>(self) -> Self {
        Self {
            output: Output::Json(SchemaGenerator::subschema_for::<T>),
            ..self
        }
    }

    pub fn with_file_output(self, media_types: &[&'static str]) -> Self {
        Self {
            output: Output::File(media_types.into()),
            ..self
        }
    }

    /// The handler refuses every parameter that the description lacks.
    pub fn build_handler(&self) -> MethodRouter<Arc<Services>> {
        let names = Arc::<[_]>::from_iter(self.parameters.iter().map(|parameter| parameter.name));
        let refuse_others = move |mut parameters: Parameters, request: Request, next: Next| {
            names
                .iter()
                .for_each(|name| drop(parameters.take_list(name)));
            async move {
                parameters.refuse_remaining()?;
                Ok::<_, Problem>(next.run(request).await)
            }
        };
        self.handler
            .clone()
            .route_layer(middleware::from_fn(refuse_others))
    }

    fn describe(&self, inputs: &mut SchemaGenerator, outputs: &mut SchemaGenerator) -> Value {
        let segments = self
            .path
            .split('/')
            .filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        let segments = segments.map(|name| {
            let schema_type = if name.ends_with("id") {
                "integer"
            } else {
                "string"
            };
            json!({"name": name, "in": "path", "required": true, "schema": {"type": schema_type}})
        });
        let parameters = self.parameters.iter().map(|parameter| {
            json!({
                "name": parameter.name, "in": "query", "required": parameter.is_required,
                "description": parameter.description, "schema": (parameter.build_schema)(inputs),
            })
        });
        let parameters = Vec::from_iter(segments.chain(parameters));
        let (status, response) = match &self.output {
            Output::NoContent => ("204", json!({"description": "The command is committed"})),
            Output::Json(build_schema) => (
                "200",
                json!({"description": "Success", "content": {"application/json": {"schema": build_schema(outputs)}}}),
            ),
            Output::File(media_types) => {
                let content = Value::from_iter(media_types.iter().map(|&name| (name, json!({}))));
                ("200", json!({"description": "Success", "content": content}))
            }
        };
        let problem = json!({"application/problem+json": {"schema": outputs.subschema_for::<schemas::Problem>()}});
        // A handler can serve several methods.
        let method = self.method.as_str().to_lowercase();
        let mut description = json!({
            "operationId": format!("{method}_{}", self.id.trim_start_matches("get_")),
            "summary": self.summary,
            "parameters": parameters,
            "responses": {status: response, "default": {"description": "An error", "content": problem}},
        });
        if let Some(build_schema) = self.body {
            let content = json!({"application/json": {"schema": build_schema(inputs)}});
            description["requestBody"] = json!({"required": true, "content": content});
        }
        description
    }
}

/// Returns the OpenAPI 3.1 document of `operations`.
pub fn describe_operations<'a>(operations: impl Iterator<Item = &'a Operation>) -> Value {
    let settings = SchemaSettings::draft2020_12()
        .with(|settings| settings.definitions_path = "/components/schemas".into());
    // A type can have other required fields in a request than in a response, so only the latter is named.
    let mut inputs = settings
        .clone()
        .with(|settings| settings.inline_subschemas = true)
        .into_generator();
    let mut outputs = settings.for_serialize().into_generator();
    let mut paths = json!({});
    for operation in operations {
        paths[&operation.path][operation.method.as_str().to_lowercase()] =
            operation.describe(&mut inputs, &mut outputs);
    }
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Asterism operator API",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "Every method but GET needs an admin token. In a GET request, {epoch} may also be current or last-closed.",
        },
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "schemas": outputs.take_definitions(true),
        },
    })
}
