//! A decoder that knows only docs/protocol/frames.md, as a second implementation would.

use std::collections::{BTreeMap, BTreeSet};

const REFERENCE: &str = include_str!("../../../../docs/protocol/frames.md");

/// Asserts that each example of `snapshot` is exactly one `type_name`, with the listed variants.
pub fn assert_reference_decodes(type_name: &str, snapshot: &str) {
    let reference = REFERENCE.replace("\n  ", " ");
    let lines = reference.lines().filter_map(|line| line.split_once(" ="));
    let definitions = lines
        .flat_map(|(names, definition)| names.split(", ").map(move |name| (name, definition)))
        .collect();
    assert!(!snapshot.is_empty());
    for line in snapshot.lines() {
        let (expected_variants, digits) = line.split_once(' ').unwrap();
        let input = &hex::decode(digits).unwrap();
        let mut decoder = Decoder { definitions: &definitions, input, variants: BTreeSet::new() };
        decoder.skip_value(type_name);
        assert!(decoder.input.is_empty(), "bytes follow the example of {expected_variants}");
        for variant in expected_variants.split(',') {
            let name = variant.split_once("::").unwrap().1.replace('_', "").to_lowercase();
            assert!(decoder.variants.contains(&name), "{variant} has another index");
        }
    }
}

struct Decoder<'a> {
    definitions: &'a BTreeMap<&'a str, &'a str>,
    input: &'a [u8],
    /// The names of the decoded variants, in lower case.
    variants: BTreeSet<String>,
}

impl Decoder<'_> {
    fn skip_value(&mut self, definition: &str) {
        let definition = definition.trim();
        if definition.starts_with("0 ") {
            self.skip_variant(definition);
        } else if let Some(inner) = definition.strip_suffix('?') {
            if self.read_bool() {
                self.skip_value(inner);
            }
        } else if let Some(item) = strip_delimiters(definition, "[") {
            (0..self.read_varint()).for_each(|_| self.skip_value(item));
        } else if let Some(items) = strip_delimiters(definition, "(") {
            split_fields(items).for_each(|item| self.skip_value(item));
        } else if let Some(fields) = strip_delimiters(definition, "{") {
            split_fields(fields)
                .for_each(|field| self.skip_value(field.split_once(':').unwrap().1));
        } else if let Some(length) = strip_delimiters(definition, "raw(") {
            self.input = &self.input[length.parse().unwrap()..];
        } else if let Some(length) = strip_delimiters(definition, "bytes(") {
            assert_eq!(Ok(self.skip_bytes()), length.parse());
        } else {
            match definition {
                "" => {}
                "bool" => _ = self.read_bool(),
                "u8" => _ = self.read_byte(),
                "u16" | "u32" | "u64" => _ = self.read_varint(),
                "bytes" | "text" => _ = self.skip_bytes(),
                name => self.skip_value(self.definitions.get(name).expect(name)),
            }
        }
    }

    fn skip_variant(&mut self, variants: &str) {
        let prefix = format!("{} ", self.read_varint());
        let variant = variants.split('|').find_map(|variant| variant.trim().strip_prefix(&prefix));
        let variant = variant.unwrap_or_else(|| panic!("index {prefix}is not in {variants}"));
        let (name, fields) = variant.split_at(variant.find([' ', '(']).unwrap_or(variant.len()));
        self.variants.insert(name.to_lowercase());
        self.skip_value(fields);
    }

    /// Returns the length.
    fn skip_bytes(&mut self) -> usize {
        let length = self.read_varint() as usize;
        self.input = &self.input[length..];
        length
    }

    fn read_varint(&mut self) -> u64 {
        let byte = u64::from(self.read_byte());
        if byte < 0x80 { byte } else { (byte & 0x7f) | (self.read_varint() << 7) }
    }

    fn read_bool(&mut self) -> bool {
        let byte = self.read_byte();
        assert!(byte <= 1, "{byte} is not a bool");
        byte == 1
    }

    fn read_byte(&mut self) -> u8 {
        *self.input.split_off_first().expect("the example ends early")
    }
}

/// Removes `prefix` and the closing bracket.
fn strip_delimiters<'a>(definition: &'a str, prefix: &str) -> Option<&'a str> {
    definition.strip_prefix(prefix)?.strip_suffix([')', ']', '}'])
}

/// Splits at the commas outside parentheses.
fn split_fields(fields: &str) -> impl Iterator<Item = &str> {
    let mut depth = 0;
    fields.split(move |character| {
        depth += i32::from(character == '(') - i32::from(character == ')');
        character == ',' && depth == 0
    })
}
