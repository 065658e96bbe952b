#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

// The Reed-Solomon code of format/row_codec.h, one byte at a time. It shares no arithmetic with ISA-L or RowCodec.
namespace zonestore::reference_code {

constexpr uint8_t multiply_bitwise(uint8_t left, uint8_t right) {
  constexpr unsigned kPolynomial = 0x11D;
  unsigned product = 0;
  for (unsigned shifted = left; right != 0; right >>= 1) {
    if ((right & 1) != 0) product ^= shifted;
    shifted <<= 1;
    if (shifted > UINT8_MAX) shifted ^= kPolynomial;
  }
  return static_cast<uint8_t>(product);
}

// Requires: `value` is not 0.
constexpr uint8_t compute_inverse(uint8_t value) {
  uint8_t inverse = 1;
  while (multiply_bitwise(value, inverse) != 1) ++inverse;
  return inverse;
}

// Adds `factor` times `source` to `sum`. The shorter one counts as padded with zeros.
inline void add_multiple(std::string& sum, std::string_view source, uint8_t factor) {
  sum.resize(std::max(sum.size(), source.size()));
  if (factor == 0) return;
  std::array<uint8_t, 256> products{};
  for (unsigned value = 0; value < products.size(); ++value) products[value] = multiply_bitwise(value, factor);
  for (size_t index = 0; index < source.size(); ++index)
    sum[index] = static_cast<char>(sum[index] ^ products[static_cast<uint8_t>(source[index])]);
}

inline uint8_t get_coefficient(uint32_t data_count, uint32_t member_index, uint32_t data_index) {
  if (member_index < data_count) return member_index == data_index ? 1 : 0;
  return compute_inverse(member_index ^ data_index);
}

inline std::string encode_cell(const std::vector<std::string>& data_cells, uint32_t member_index) {
  std::string cell;
  for (uint32_t index = 0; index < data_cells.size(); ++index)
    add_multiple(cell, data_cells[index], get_coefficient(data_cells.size(), member_index, index));
  return cell;
}

// Returns the data cells, padded to one length, by Gauss-Jordan elimination. `cells` has one for each of as many
// members as the code has data members.
inline std::vector<std::string> decode_cells(const std::map<uint32_t, std::string_view>& cells) {
  const size_t data_count = cells.size();
  std::vector<std::string> equations;  // The coefficients, and then the cell.
  for (const auto& [member_index, cell] : cells) {
    std::string& equation = equations.emplace_back();
    for (uint32_t index = 0; index < data_count; ++index)
      equation.push_back(static_cast<char>(get_coefficient(data_count, member_index, index)));
    equation.append(cell);
  }
  for (size_t column = 0; column < data_count; ++column) {
    size_t pivot = column;
    while (equations.at(pivot)[column] == 0) ++pivot;
    std::swap(equations[column], equations[pivot]);
    std::string normalized;
    add_multiple(normalized, equations[column], compute_inverse(equations[column][column]));
    for (std::string& equation : equations) add_multiple(equation, normalized, equation[column]);
    equations[column] = std::move(normalized);
  }
  const size_t length = std::ranges::max(equations, {}, &std::string::size).size();
  for (std::string& equation : equations) equation.append(length - equation.size(), '\0').erase(0, data_count);
  return equations;
}

}  // namespace zonestore::reference_code
