//! A serde deserializer that invents a value of any wire type, so new frames need no test code.
//!
//! Each choice is a hash of the field and variant names that lead to it. Reordering two fields or
//! variants therefore changes the encoding of the generated value.

use std::cell::RefCell;
use std::collections::BTreeSet;

use serde::de::value::{Error, MapDeserializer, SeqDeserializer, StrDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Expected, IntoDeserializer,
    VariantAccess, Visitor,
};

/// Names of the form `Enum::Variant`.
#[derive(Default)]
pub struct Variants {
    pub used: BTreeSet<String>,
    /// All variants of the enums in `used`.
    pub declared: BTreeSet<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Random,
    /// Every option and list has one element, and only the choice of variants depends on the seed.
    Complete,
}

pub fn generate_value<T: DeserializeOwned>(mode: Mode, seed: u64) -> (T, Variants) {
    let variants = RefCell::default();
    let value = T::deserialize(Generator { mode, seed, path_hash: 0, variants: &variants });
    (value.unwrap(), variants.into_inner())
}

#[derive(Clone, Copy)]
struct Generator<'a> {
    mode: Mode,
    seed: u64,
    path_hash: u64,
    variants: &'a RefCell<Variants>,
}

impl Generator<'_> {
    fn enter_child(self, name: impl ToString) -> Self {
        Self { path_hash: hash_name(self.path_hash, &name.to_string()), ..self }
    }

    fn list_elements(self, length: usize) -> impl Iterator<Item = Self> {
        (0..length).map(move |index| self.enter_child(index))
    }

    fn draw_number(self) -> u64 {
        let hash = hash_name(self.path_hash ^ self.seed, "");
        match self.mode {
            // The shift yields varints of every length.
            Mode::Random => hash >> (hash % 64),
            Mode::Complete => self.path_hash,
        }
    }

    fn draw_length(self) -> usize {
        if self.mode == Mode::Complete { 1 } else { self.draw_number() as usize % 3 }
    }
}

fn hash_name(parent_hash: u64, name: &str) -> u64 {
    let hash = blake3::hash(&[&parent_hash.to_le_bytes(), name.as_bytes()].concat());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap())
}

macro_rules! generate_integers {
    ($($method:ident $visit:ident),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.draw_number() as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for Generator<'_> {
    type Error = Error;

    generate_integers!(deserialize_u8 visit_u8, deserialize_u16 visit_u16,
        deserialize_u32 visit_u32, deserialize_u64 visit_u64, deserialize_u128 visit_u128);

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 f32 f64 char unit unit_struct identifier ignored_any tuple_struct
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.draw_number().is_multiple_of(2))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // The path keeps the keys of a map distinct.
        visitor.visit_string(match self.mode {
            Mode::Random => format!("s{}-{}", self.path_hash as u16, self.draw_number() as u16),
            Mode::Complete => format!("s{}", self.path_hash as u16),
        })
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    /// The visitor of a fixed-size value describes itself as "32 bytes", for example.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let description = (&visitor as &dyn Expected).to_string();
        let length = description.trim_end_matches(" bytes").parse().unwrap_or(self.draw_length());
        visitor.visit_borrowed_bytes(vec![self.draw_number() as u8; length].leak())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.draw_length() == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(self.draw_length(), visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(SeqDeserializer::new(self.list_elements(length)))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let entries = self.list_elements(self.draw_length()).map(|key| (key, key.enter_child(0)));
        visitor.visit_map(MapDeserializer::new(entries))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(SeqDeserializer::new(fields.iter().map(|field| self.enter_child(field))))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let draw_priority = |variant: &&str| hash_name(self.path_hash ^ self.seed, variant);
        let variant = variants.iter().copied().max_by_key(draw_priority).unwrap();
        let declared = variants.iter().map(|variant| format!("{name}::{variant}"));
        self.variants.borrow_mut().declared.extend(declared);
        self.variants.borrow_mut().used.insert(format!("{name}::{variant}"));
        visitor.visit_enum(Variant { name: variant, content: self.enter_child(variant) })
    }
}

struct Variant<'a> {
    name: &'a str,
    content: Generator<'a>,
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Generator<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Error> {
        Ok((seed.deserialize(StrDeserializer::new(self.name))?, self.content))
    }
}

impl<'de> VariantAccess<'de> for Generator<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}

impl IntoDeserializer<'_> for Generator<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}
