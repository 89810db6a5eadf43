//! Builds the OpenAPI 3.1 document from the description of each route and the schemas of its types.

use hyper::Method;
use schemars::generate::SchemaSettings;
use schemars::transform::RecursiveTransform;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};

use super::error::{ERROR_STATUSES, ErrorBody};
use super::json::JSON_TYPE;
use super::objects::BYTES_TYPE;
use super::types::Name;
use super::watch::EVENT_STREAM_TYPE;

/// The name, the pattern and the description of a request header.
type Header = [&'static str; 3];

const ASCII_PATTERN: &str = "^[ -~]*$";
const COMMON_HEADERS: [Header; 3] = [
    ["Tiermem-Tenant", "^[a-z0-9_-]{1,63}$", "The tenant that an admin addresses."],
    [
        "Tiermem-Cluster-Identity",
        "^[0-9]{1,20}$",
        "The `cluster_identity` of `/v1/request-id`. A node of a drill or a clone then answers 503.",
    ],
    [
        "Tiermem-Admission-Timeout",
        "^[0-9]+[HMSmun]$",
        "The time after which a queued request is dropped, such as `200m` (milliseconds) or `5S`.",
    ],
];
pub(super) const REQUEST_ID_HEADER: [Header; 1] = [[
    "Tiermem-Request-Id",
    "^[0-9a-fA-F]{48}$",
    "An ID from `/v1/request-id`. A retry with the same ID and content returns the first result.",
]];
pub(super) const LAST_EVENT_HEADER: [Header; 1] =
    [["Last-Event-ID", ASCII_PATTERN, "The `id` of an event. The stream continues after it."]];
pub(super) const WRITE_CONDITION_HEADERS: [Header; 2] = [
    ["If-Match", "^\"[ !#-~]*\"$", "The ETag that the object must have."],
    ["If-None-Match", "^\\*$", "Requires that the object is absent."],
];
pub(super) const READ_CONDITION_HEADERS: [Header; 4] = [
    ["If-Match", ASCII_PATTERN, "The answer is 412 unless the object has one of these ETags."],
    ["If-None-Match", ASCII_PATTERN, "The answer is 304 if the object has one of these ETags."],
    ["Range", ASCII_PATTERN, "One range, such as `bytes=0-99`. Other values select all bytes."],
    ["If-Range", ASCII_PATTERN, "`Range` applies only if the object has this ETag."],
];

type CreateSchema = fn(&mut SchemaGenerator) -> Schema;

pub(super) enum Content {
    Json(CreateSchema),
    Bytes,
    Events,
}

/// The description of one route.
pub(super) struct Operation {
    pub method: Method,
    /// In the syntax of axum.
    pub path: String,
    id: String,
    summary: &'static str,
    parameters: Vec<Value>,
    pub body: Option<Content>,
    response: Content,
}

impl Operation {
    /// Describes a route whose response is the bytes of an object, until [`Self::with_response`].
    pub fn new(
        method: Method,
        path: impl Into<String>,
        id: impl Into<String>,
        summary: &'static str,
    ) -> Self {
        let (path, id) = (path.into(), id.into());
        let schema = SchemaGenerator::default().subschema_for::<Name>();
        let names = path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let parameters = Vec::from_iter(names.map(|name| {
            let name = name.trim_start_matches('*');
            json!({"name": name, "in": "path", "required": true, "schema": schema})
        }));
        Self { method, path, id, summary, parameters, body: None, response: Content::Bytes }
            .with_headers(&COMMON_HEADERS)
    }

    pub fn with_headers(mut self, headers: &[Header]) -> Self {
        self.parameters.extend(headers.iter().map(|[name, pattern, description]| {
            let schema = json!({"type": "string", "pattern": pattern});
            json!({"name": name, "in": "header", "description": description, "schema": schema})
        }));
        self
    }

    /// Adds each field of `T` as an optional query parameter.
    pub fn with_query<T: JsonSchema>(mut self) -> Self {
        let schema = schemars::schema_for!(T).to_value();
        for (name, schema) in schema["properties"].as_object().expect("a query is a struct") {
            self.parameters.push(json!({"name": name, "in": "query", "schema": schema}));
        }
        self
    }

    pub fn with_body<T: JsonSchema>(self) -> Self {
        Self { body: Some(Content::Json(SchemaGenerator::subschema_for::<T>)), ..self }
    }

    pub fn with_bytes_body(self) -> Self {
        Self { body: Some(Content::Bytes), ..self }
    }

    pub fn with_event_response(self) -> Self {
        Self { response: Content::Events, ..self }
    }

    pub fn with_response<T: JsonSchema>(self) -> Self {
        Self { response: Content::Json(SchemaGenerator::subschema_for::<T>), ..self }
    }
}

impl Content {
    fn describe(&self, generator: &mut SchemaGenerator) -> Value {
        match self {
            Self::Json(create_schema) => json!({JSON_TYPE: {"schema": create_schema(generator)}}),
            Self::Bytes => json!({BYTES_TYPE: {"schema": {"type": "string", "format": "binary"}}}),
            Self::Events => json!({EVENT_STREAM_TYPE: {"schema": {"type": "string"}}}),
        }
    }
}

/// JSON Schema has no format for unsigned integers, so their range must be explicit.
fn add_integer_maximum(schema: &mut Schema) {
    let maximum = match schema.get("format").and_then(Value::as_str) {
        Some("uint32") => u32::MAX.into(),
        Some("uint64") => u64::MAX,
        _ => return,
    };
    schema.ensure_object().entry("maximum").or_insert(maximum.into());
}

/// Collects operations. A field with a default is optional only in a request, so requests and responses
/// have separate generators.
pub(super) struct DocumentBuilder {
    paths: Value,
    request_generator: SchemaGenerator,
    response_generator: SchemaGenerator,
}

impl DocumentBuilder {
    pub fn new() -> Self {
        let settings = SchemaSettings::draft2020_12()
            .with(|settings| settings.definitions_path = "/components/schemas".into())
            .with_transform(RecursiveTransform(add_integer_maximum));
        Self {
            paths: json!({}),
            request_generator: settings.clone().for_deserialize().into_generator(),
            response_generator: settings.for_serialize().into_generator(),
        }
    }

    fn describe_error(&mut self, description: &str) -> Value {
        let content = Content::Json(SchemaGenerator::subschema_for::<ErrorBody>);
        let content = content.describe(&mut self.response_generator);
        json!({"description": description, "content": content})
    }

    fn describe_responses(&mut self, operation: &Operation) -> Value {
        let content = operation.response.describe(&mut self.response_generator);
        let mut responses = json!({"200": {"description": "Success.", "content": content}});
        for (status, _) in ERROR_STATUSES {
            responses[status.to_string()] =
                json!({"$ref": format!("#/components/responses/Error{status}")});
        }
        let mut headers = json!({"ETag": {
            "description": "The version of the object, in quotes.",
            "required": true,
            "schema": {"type": "string"},
        }});
        if matches!(operation.body, Some(Content::Bytes)) {
            responses["200"]["headers"] = headers;
        } else if matches!(operation.response, Content::Bytes) {
            responses["304"] =
                json!({"description": "The object has not changed.", "headers": headers});
            headers[super::objects::EXPIRY_TIME_HEADER] = json!({
                "description": "The Unix time in microseconds at which the TTL of the object ends, if it has one.",
                "schema": {"type": "integer"},
            });
            responses["206"] = json!({"description": "The bytes of `Range`.", "headers": headers, "content": content});
            responses["416"] = self.describe_error("`invalid_argument`: `Range` selects no byte.");
            responses["200"]["headers"] = headers;
        }
        responses
    }

    pub fn add_operation(&mut self, operation: &Operation) {
        let mut description = json!({
            "operationId": operation.id,
            "summary": operation.summary,
            "parameters": operation.parameters,
            "responses": self.describe_responses(operation),
        });
        if let Some(body) = &operation.body {
            let content = body.describe(&mut self.request_generator);
            description["requestBody"] = json!({"required": true, "content": content});
        }
        let method = operation.method.as_str().to_ascii_lowercase();
        self.paths[operation.path.replace("{*", "{")][method] = description;
    }

    /// Encodes the document. Without credentials, a node also accepts requests without a token.
    pub fn encode_document(mut self, has_credentials: bool) -> String {
        let errors = Map::from_iter(ERROR_STATUSES.map(|(status, description)| {
            (format!("Error{status}"), self.describe_error(description))
        }));
        let mut schemas = self.request_generator.take_definitions(true);
        schemas.extend(self.response_generator.take_definitions(true));
        let document = json!({
            "openapi": "3.1.0",
            "info": {
                "title": "tiermem",
                "version": env!("CARGO_PKG_VERSION"),
                "description": "The data API of tiermem. Any node accepts any request. It verifies `Content-Digest`, and honors `Want-Content-Digest` (RFC 9530).",
            },
            "security": Vec::from_iter(has_credentials.then(|| json!({"token": []}))),
            "paths": self.paths,
            "components": {
                "schemas": schemas,
                "responses": errors,
                "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            },
        });
        document.to_string()
    }
}
