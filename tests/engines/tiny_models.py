"""Small models with seeded random weights, one for each way of keeping state.

Their weights are large enough for the next token to depend on all of the state.
"""

from pathlib import Path

import tokenizers
import torch
import transformers

VOCABULARY = 8192
_COMMON = {
    "vocab_size": VOCABULARY,
    "hidden_size": 256,
    "intermediate_size": 256,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 4096,
    "initializer_range": 0.1,
    "tie_word_embeddings": False,
    "pad_token_id": 0,
    "bos_token_id": 0,
    "eos_token_id": 0,
}
_MODELS = {
    # vLLM picks LongRoPE's factors by --max-model-len.
    "phi3": {
        "num_hidden_layers": 2,
        "original_max_position_embeddings": 1024,
        "rope_parameters": {"rope_type": "longrope", "short_factor": [1.0] * 32, "long_factor": [4.0] * 32},
    },
    # Five layers with a sliding window to one with full attention. The window begins inside a chunk.
    "gemma3_text": {"num_hidden_layers": 6, "head_dim": 64, "sliding_window": 384},
    # A sliding window in every layer.
    "mistral": {"num_hidden_layers": 2, "sliding_window": 512},
    # Three layers of linear attention to one of full attention.
    "qwen3_next": {
        "num_hidden_layers": 4,
        "head_dim": 64,
        "linear_num_key_heads": 2,
        "linear_num_value_heads": 2,
        "linear_key_head_dim": 128,
        "linear_value_head_dim": 128,
        "mlp_only_layers": [0, 1, 2],
        "num_experts": 2,
        "num_experts_per_tok": 1,
        "moe_intermediate_size": 128,
        "shared_expert_intermediate_size": 128,
    },
    # Latent attention, in the only shape that vLLM's kernel for CPUs takes.
    "deepseek_v2": {
        "num_hidden_layers": 2,
        "num_key_value_heads": 4,
        "first_k_dense_replace": 2,
        "q_lora_rank": 64,
        "kv_lora_rank": 512,
        "qk_rope_head_dim": 64,
        "qk_nope_head_dim": 128,
        "v_head_dim": 128,
        "num_experts_per_tok": 2,
    },
}


def build(model_type: str) -> transformers.PreTrainedModel:
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(model_type, **_COMMON | _MODELS[model_type])
    model = transformers.AutoModelForCausalLM.from_config(config).eval()
    for name, parameter in model.named_parameters():
        if name.endswith("A_log"):  # Or linear attention would forget a prompt within a few tokens.
            parameter.data.fill_(-6)
    return model


def save(model: transformers.PreTrainedModel, folder: Path) -> Path:
    model.save_pretrained(folder)
    words = tokenizers.models.WordLevel({f"w{n}": n for n in range(model.config.vocab_size)}, unk_token="w0")
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizers.Tokenizer(words)).save_pretrained(folder)
    return folder
