#![no_main]

use lg_syntax::{Shape, parse, statements};

libfuzzer_sys::fuzz_target!(|script: &str| {
    for statement in statements(script) {
        let valid = parse(statement).is_ok();
        // A cached plan of the shape must not let a mistake pass.
        if let Some(shape) = Shape::of(statement) {
            assert!(valid || parse(&shape.text).is_err());
        }
    }
});
