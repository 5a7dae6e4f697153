// Verifies objects as they lie on a GPU, unpacks them, and puts them in an engine's blocks (docs/gpu.md).
// _placer.py launches the five kernels in the order in which they stand here. blockIdx.y names the object.
//
// Any number of threads gives the same result, and they meet only at barriers. So the tests can run these
// kernels on a processor.

using u8 = unsigned char;
using u16 = unsigned short;
using u32 = unsigned int;
using u64 = unsigned long long;

constexpr u32 kMostPieces = 8;
constexpr u32 kBlockBytes = 256 << 10;  // As in src/base/checksum.h.
constexpr u32 kTileValues = 2048;       // As in src/pack/format.h.

struct Sum {
  u64 high, low;
};

// One layer of a group. The strides are in bytes.
struct Page {
  u8* first;
  u64 block_stride, shard_stride;
  u64 offset;  // Within one block of an object.
  u64 part_stride, head_stride, token_stride;
  u64 parts, heads, tokens, row_bytes;
};

struct Object {
  u64 good;    // It begins as one if the client has verified the bytes.
  u8* stored;  // Aligned, with room for 16 bytes more.
  u8* raw;     // The same as `stored`, unless those are packed.
  u64 stored_bytes, raw_bytes;
  u64 pieces, member;  // No pieces if the client has verified the bytes.
  Sum checksum, binding;
  const Page* pages;
  u64 page_count, block_bytes, word_bytes, shard;
  u64 first_block, block_count;
  const u64* blocks;
  // These begin as zeros.
  Sum piece_sums[kMostPieces], raw_sum;
  u64 bases_at, words_at, patches_at;
};
static_assert(sizeof(Object) == 320, "_placer.py writes this");

struct Header {
  u32 version, raw_bytes, planes, block_tokens, row, zero;
  Sum raw_sum;
};

__device__ u64 CeilDiv(u64 a, u64 b) { return (a + b - 1) / b; }
__device__ u64 Least(u64 a, u64 b) { return a < b ? a : b; }

// From any address. It touches only the aligned words that hold those eight bytes.
__device__ u64 Read(const u8* at) {
  const u32 skipped = (u64)at % 8;
  const u64* words = (const u64*)(at - skipped);
  return skipped == 0 ? words[0] : words[0] >> 8 * skipped | words[1] << (64 - 8 * skipped);
}

// ---- XXH3-128, as its specification has it ----

constexpr u64 kP1 = 0x9E3779B185EBCA87, kP2 = 0xC2B2AE3D27D4EB4F, kP3 = 0x165667B19E3779F9;
constexpr u64 kP4 = 0x85EBCA77C2B2AE63, kP5 = 0x27D4EB2F165667C5;
constexpr u64 kQ1 = 0x9E3779B1, kQ2 = 0x85EBCA77, kQ3 = 0xC2B2AE3D;
__device__ const u64 kStart[8] = {kQ3, kP1, kP2, kP3, kP4, kQ2, kP5, kQ1};
__device__ const u64 kSecret[24] = {
    0xbe4ba423396cfeb8, 0x1cad21f72c81017c, 0xdb979083e96dd4de, 0x1f67b3b7a4a44072, 0x78e5c0cc4ee679cb,
    0x2172ffcc7dd05a82, 0x8e2443f7744608b8, 0x4c263a81e69035e0, 0xcb00c391bb52283c, 0xa32e531b8b65d088,
    0x4ef90da297486471, 0xd8acdea946ef1938, 0x3f349ce33f76faa8, 0x1d4f0bc7c7bbdcf9, 0x3159b4cd4be0518a,
    0x647378d9c97e9fc8, 0xc3ebd33483acc5ea, 0xeb6313faffa081c5, 0x49daf0b751dd0d17, 0x9e68d429265516d3,
    0xfca1477d58be162b, 0xce31d07ad1b8f88f, 0x280416958f3acb45, 0x7e404bbbcafbd7af,
};

__device__ u64 Secret(u32 at) { return Read((const u8*)kSecret + at); }
__device__ u64 Fold(u64 a, u64 b) { return a * b ^ __umul64hi(a, b); }
__device__ u64 Halves(u64 x) { return (u64)(u32)x * (u32)(x >> 32); }
__device__ u32 Swap32(u32 x) { return x << 24 | (x & 0xff00) << 8 | (x >> 8 & 0xff00) | x >> 24; }

__device__ u64 Avalanche(u64 h) {
  h = (h ^ h >> 37) * 0x165667919E3779F9;
  return h ^ h >> 32;
}

__device__ u64 Avalanche64(u64 h) {
  h = (h ^ h >> 33) * kP2;
  h = (h ^ h >> 29) * kP3;
  return h ^ h >> 32;
}

__device__ Sum HashUpTo16(const u8* in, u32 size, u64 seed) {
  if (size <= 3) {
    const u32 low = (u32)in[0] << 16 | (u32)in[size / 2] << 24 | in[size - 1] | size << 8;
    const u32 high = Swap32(low) << 13 | Swap32(low) >> 19;
    return {Avalanche64(high ^ ((u32)(Secret(8) ^ Secret(12)) - seed)),
            Avalanche64(low ^ ((u32)(Secret(0) ^ Secret(4)) + seed))};
  }
  if (size <= 8) {
    seed ^= (u64)Swap32(seed) << 32;
    const u64 keyed = ((u32)Read(in) | Read(in + size - 4) << 32) ^ ((Secret(16) ^ Secret(24)) + seed);
    u64 low = keyed * (kP1 + 4 * size);
    const u64 high = __umul64hi(keyed, kP1 + 4 * size) + 2 * low;
    low ^= high >> 3;
    low = (low ^ low >> 35) * 0x9FB21C651E98DF25;
    return {Avalanche(high), low ^ low >> 28};
  }
  const u64 keyed = Read(in) ^ Read(in + size - 8) ^ ((Secret(32) ^ Secret(40)) - seed);
  const u64 last = Read(in + size - 8) ^ ((Secret(48) ^ Secret(56)) + seed);
  const u64 high = __umul64hi(keyed, kP1) + last + (u32)last * (kQ2 - 1);
  const u64 low = (keyed * kP1 + ((u64)(size - 1) << 54)) ^ ((u64)Swap32(high) << 32 | Swap32(high >> 32));
  return {Avalanche(__umul64hi(low, kP2) + high * kP2), Avalanche(low * kP2)};
}

__device__ u64 Mix(u64 sum, const u8* in, const u8* other, u32 key, u64 seed) {
  sum += Fold(Read(in) ^ (Secret(key) + seed), Read(in + 8) ^ (Secret(key + 8) - seed));
  return sum ^ (Read(other) + Read(other + 8));
}

__device__ Sum Mix(Sum sum, const u8* a, const u8* b, u32 key, u64 seed) {
  return {Mix(sum.high, b, a, key + 16, seed), Mix(sum.low, a, b, key, seed)};
}

__device__ Sum HashUpTo240(const u8* in, u32 size, u64 seed) {
  if (size <= 16) return HashUpTo16(in, size, seed);
  Sum sum = {0, size * kP1};
  if (size <= 128) {
    for (int i = (size - 1) / 32; i >= 0; --i)
      sum = Mix(sum, in + 16 * i, in + size - 16 * (i + 1), 32 * i, seed);
  } else {
    for (u32 at = 0; at + 32 <= size; at += 32) {
      sum = Mix(sum, in + at, in + at + 16, at < 128 ? at : at - 125, seed);
      if (at == 96) sum = {Avalanche(sum.high), Avalanche(sum.low)};
    }
    sum = Mix(sum, in + size - 16, in + size - 32, 103, 0 - seed);
  }
  return {0 - Avalanche(sum.low * kP1 + sum.high * kP4 + (size - seed) * kP2), Avalanche(sum.low + sum.high)};
}

// Adds the hash of one block to `total`. Within a KiB the hash only adds, so those are summed side by side.
__device__ void AddHash(const u8* in, u32 size, u64 seed, Sum& total) {
  __shared__ u64 secret[24], parts[kBlockBytes / 1024][8], lanes[8];
  if (size <= 240) {
    if (threadIdx.x > 0) return;
    const Sum hash = HashUpTo240(in, size, seed);
    atomicAdd(&total.high, hash.high);
    atomicAdd(&total.low, hash.low);
    return;
  }
  for (u32 i = threadIdx.x; i < 24; i += blockDim.x) secret[i] = kSecret[i] + (i % 2 == 0 ? seed : 0 - seed);
  __syncthreads();

  const u32 last = (size - 1) / 1024;
  for (u32 i = threadIdx.x; i < 4 * (last + 1); i += blockDim.x) {
    const u32 part = i / 4, lane = i % 4 * 2, stripes = Least(16, (size - 1) / 64 - 16 * part);
    u64 even = 0, odd = 0;
#pragma unroll 8
    for (u32 stripe = 0; stripe < stripes; ++stripe) {
      const u8* at = in + 1024 * part + 64 * stripe + 8 * lane;
      const u64 a = Read(at), b = Read(at + 8);
      even += b + Halves(a ^ secret[stripe + lane]);
      odd += a + Halves(b ^ secret[stripe + lane + 1]);
    }
    parts[part][lane] = even;
    parts[part][lane + 1] = odd;
  }
  __syncthreads();

  const u8* keys = (const u8*)secret;
  for (u32 lane = threadIdx.x; lane < 8; lane += blockDim.x) {
    u64 sum = kStart[lane] + parts[0][lane];
    for (u32 part = 1; part <= last; ++part)
      sum = (sum ^ sum >> 47 ^ secret[16 + lane]) * kQ1 + parts[part][lane];
    const u8* tail = in + size - 64;
    lanes[lane] =
        sum + Read(tail + 8 * (lane ^ 1)) + Halves(Read(tail + 8 * lane) ^ Read(keys + 121 + 8 * lane));
  }
  __syncthreads();

  for (u32 is_high = threadIdx.x; is_high < 2; is_high += blockDim.x) {
    u64 hash = is_high ? ~(size * kP2) : size * kP1;
    for (u32 lane = 0; lane < 8; lane += 2) {
      const u8* key = keys + (is_high ? 117 : 11) + 8 * lane;
      hash += Fold(lanes[lane] ^ Read(key), lanes[lane + 1] ^ Read(key + 8));
    }
    atomicAdd(is_high ? &total.high : &total.low, Avalanche(hash));
  }
}

// ---- The stored bytes, as src/base/parity.h and src/base/run.h sum them ----

// blockIdx.x names a block of a piece.
extern "C" __global__ void SumStored(Object* objects) {
  Object& object = objects[blockIdx.y];
  if (object.pieces == 0) return;
  const u64 stride = CeilDiv(object.stored_bytes, object.pieces), blocks = CeilDiv(stride, kBlockBytes);
  const u64 piece = blockIdx.x / blocks, block = blockIdx.x % blocks;
  if (piece >= object.pieces) return;
  const u64 begin = piece * stride + block * kBlockBytes;
  const u64 size = Least(kBlockBytes, stride - block * kBlockBytes);
  for (u64 at = object.stored_bytes + threadIdx.x; at < begin + size; at += blockDim.x) object.stored[at] = 0;
  __syncthreads();
  AddHash(object.stored + begin, size, object.member * blocks + block, object.piece_sums[piece]);
}

// As Geometry::Of in src/pack/format.cc. A writer can have put anything in a header.
__device__ bool FindParts(Object& object) {
  if (object.stored_bytes < sizeof(Header)) return false;
  const Header& header = *(const Header*)object.stored;
  const u64 values = object.raw_bytes / 2, channels = (u64)header.planes * header.row;
  if (header.version != 1 || header.zero != 0 || header.raw_bytes != object.raw_bytes || channels == 0 ||
      channels > values || header.block_tokens == 0 ||
      object.raw_bytes % (2 * channels * header.block_tokens) != 0)
    return false;
  const u64 tiles = CeilDiv(values, kTileValues), unit = tiles > 1 ? 64 : 2;
  object.bases_at = sizeof(Header) + 4 * tiles;
  object.words_at = CeilDiv(object.bases_at + channels, unit) * unit;
  object.patches_at = object.words_at + 2 * CeilDiv(11 * values, 16);
  const u64 usual = values * 23 / 32 * 2, least = object.patches_at + 2 * CeilDiv(values, 40);
  return object.stored_bytes == (usual > least ? usual : least);
}

extern "C" __global__ void Judge(Object* objects) {
  Object& object = objects[blockIdx.y];
  if (object.pieces == 0 || threadIdx.x > 0) return;
  Sum sum = {object.piece_sums[0].high + object.binding.high, object.piece_sums[0].low + object.binding.low};
  if (object.pieces > 1) {
    sum = HashUpTo240((const u8*)object.piece_sums, object.pieces * sizeof(Sum), 0);
    sum.low += object.binding.high ^ object.binding.low;
  }
  object.good = sum.high == object.checksum.high && sum.low == object.checksum.low &&
                (object.raw == object.stored || FindParts(object));
}

// ---- The format of docs/packing.md ----

// The sign, the mantissa and three bits of the exponent, for one of a tile's `count` values.
__device__ u32 KeptBits(const u16* words, u32 place, u32 count) {
  const u16* unit = words + place / 512 * 352;
  if (place >= count / 512 * 512) {
    const u32 bit = place % 512 * 11;
    const u32 bits = (unit[bit / 16] | (u32)unit[bit / 16 + 1] << 16) >> bit % 16;
    return (bits & 1) << 15 | (bits >> 1 & 0x3ff);
  }
  const u16* column = unit + place % 32;
  const u32 line = place % 512 / 32, spread = line - 11;
  if (line < 11) return column[32 * line] & 0x83ff;
  return (column[64 * spread] >> 10 & 31) | (column[64 * spread + 32] >> 10 & 31) << 5 |
         (column[320] >> (10 + spread) & 1) << 15;
}

// blockIdx.x names a tile. Patches that lie out of bounds are left out, so the raw sum then fails.
extern "C" __global__ void Unpack(Object* objects) {
  __shared__ u16 tile[kTileValues];
  const Object& object = objects[blockIdx.y];
  const u32 first = blockIdx.x * kTileValues;
  if (!object.good || object.raw == object.stored || first >= object.raw_bytes / 2) return;
  const Header header = *(const Header*)object.stored;
  const u32 count = Least(kTileValues, object.raw_bytes / 2 - first);
  const u8* bases = object.stored + object.bases_at;
  const u16* words = (const u16*)(object.stored + object.words_at) + first / 16 * 11;
  for (u32 place = threadIdx.x; place < count; place += blockDim.x) {
    const u32 row = (first + place) / header.row, column = first + place - row * header.row;
    const u32 base = bases[row / header.block_tokens % header.planes * header.row + column];
    tile[place] = KeptBits(words, place, count) + (base << 7);
  }
  __syncthreads();

  const u32* ends = (const u32*)(object.stored + sizeof(Header));
  const u16* patches = (const u16*)(object.stored + object.patches_at);
  const u64 begin = blockIdx.x == 0 ? 0 : ends[blockIdx.x - 1];
  const u64 end = Least(ends[blockIdx.x], (object.stored_bytes - object.patches_at) / 2);
  for (u64 i = begin + threadIdx.x; i < Least(end, begin + kTileValues); i += blockDim.x)
    tile[patches[i] % kTileValues] += patches[i] >> 1 & 0x7c00;
  __syncthreads();

  u16* values = (u16*)object.raw + first;
  for (u32 place = threadIdx.x; place < count; place += blockDim.x) values[place] = tile[place];
}

// blockIdx.x names a block of the raw bytes.
extern "C" __global__ void SumRaw(Object* objects) {
  Object& object = objects[blockIdx.y];
  const u64 begin = (u64)blockIdx.x * kBlockBytes;
  if (!object.good || object.raw == object.stored || begin >= object.raw_bytes) return;
  AddHash(object.raw + begin, Least(kBlockBytes, object.raw_bytes - begin), blockIdx.x, object.raw_sum);
}

// ---- The engine's blocks ----

struct alignas(16) Wide {
  u64 words[2];
};

template <typename Word>
__device__ void CopyPage(const u8* from, const Page page, u8* to) {
  const u32 width = page.row_bytes / sizeof(Word), tokens = page.tokens, heads = page.heads;
  const u32 count = page.parts * heads * tokens * width;
  for (u32 i = threadIdx.x; i < count; i += blockDim.x) {
    const u32 row = i / width, head = row / tokens;
    u8* at = to + head / heads * page.part_stride + head % heads * page.head_stride +
             row % tokens * page.token_stride;
    ((Word*)at)[i % width] = ((const Word*)from)[i];
  }
}

// blockIdx.x names a layer of a block. It also leaves the verdict, for the host to read.
extern "C" __global__ void Scatter(Object* objects, u8* verdicts) {
  const Object& object = objects[blockIdx.y];
  bool good = object.good;
  if (good && object.raw != object.stored) {
    const Sum wanted = ((const Header*)object.stored)->raw_sum;
    good = object.raw_sum.high == wanted.high && object.raw_sum.low == wanted.low;
  }
  if (blockIdx.x == 0 && threadIdx.x == 0) verdicts[blockIdx.y] = good;
  const u32 block = blockIdx.x / (u32)object.page_count;
  if (!good || block >= object.block_count) return;
  const Page page = object.pages[blockIdx.x % (u32)object.page_count];
  const u8* from = object.raw + (object.first_block + block) * object.block_bytes + page.offset;
  u8* to = page.first + object.blocks[block] * page.block_stride + object.shard * page.shard_stride;
  if (object.word_bytes == 16) return CopyPage<Wide>(from, page, to);
  if (object.word_bytes >= 4) return CopyPage<u32>(from, page, to);
  CopyPage<u8>(from, page, to);
}
