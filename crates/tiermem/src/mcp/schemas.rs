//! Limits the schemas of the tools to the keywords that all hosts accept.

use std::sync::Arc;

use rmcp::model::Tool;
use schemars::Schema;
use schemars::transform::{RecursiveTransform, Transform};
use serde_json::{Map, Value};

fn transform_schema(root: &mut Arc<Map<String, Value>>, change: fn(&mut Schema)) {
    let mut schema = Schema::from(Map::clone(root));
    RecursiveTransform(change).transform(&mut schema);
    *root = Arc::new(std::mem::take(schema.ensure_object()));
}

/// The formats of numbers, such as `uint32`, are not part of JSON Schema.
fn remove_format(schema: &mut Schema) {
    schema.remove("format");
}

/// An optional argument needs no list of types, which some model APIs refuse.
fn remove_null_type(schema: &mut Schema) {
    if let Some(types) = schema.get_mut("type")
        && let Some([first, second]) = types.as_array().map(Vec::as_slice)
        && second == "null"
    {
        *types = first.clone();
    }
}

pub fn simplify_schemas(tool: &mut Tool) {
    transform_schema(&mut tool.input_schema, remove_format);
    transform_schema(&mut tool.input_schema, remove_null_type);
    tool.output_schema.iter_mut().for_each(|schema| transform_schema(schema, remove_format));
}
