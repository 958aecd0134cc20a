//! PostgreSQL's text and binary forms of values.
#![allow(unused_variables)]

use lg_types::Result;

use crate::{Context, Type, Value};

impl Value {
    /// Reads PostgreSQL's text form, and fits it to the type's length or scale as an assignment does.
    pub fn parse(text: &str, ty: &Type, context: &Context) -> Result<Value> {
        todo!()
    }

    /// Reads a parameter or COPY field, in binary form or in text whose encoding is not checked yet.
    pub fn read(bytes: &[u8], binary: bool, ty: &Type, context: &Context) -> Result<Value> {
        todo!()
    }

    /// Appends the text form. NULL appends nothing.
    pub fn write_text(&self, ty: &Type, context: &Context, out: &mut Vec<u8>) {
        todo!()
    }

    /// Appends the binary form, without its length. NULL appends nothing.
    pub fn write_binary(&self, ty: &Type, out: &mut Vec<u8>) {
        todo!()
    }

    pub fn to_text(&self, ty: &Type, context: &Context) -> String {
        todo!()
    }
}

/// For messages, where the type is not at hand.
impl std::fmt::Display for Value {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self:?}")
    }
}
