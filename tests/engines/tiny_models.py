"""Small models with seeded random weights, one for each way of keeping state.

Their weights are large enough for the next token to depend on all of the state.
"""

import json
from pathlib import Path

import safetensors.torch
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
    "llama": {"num_hidden_layers": 3},
    # A prefix LM: each token of a prompt attends to those after it too.
    "hrm_text": {
        "num_hidden_layers": 1,
        "num_key_value_heads": 4,
        "head_dim": 64,
        "H_cycles": 1,
        "L_cycles": 2,
    },
    # vLLM picks LongRoPE's factors by --max-model-len.
    "phi3": {
        "num_hidden_layers": 2,
        "original_max_position_embeddings": 1024,
        "rope_parameters": {"rope_type": "longrope", "short_factor": [1.0] * 32, "long_factor": [4.0] * 32},
    },
    # Transformers picks one of its two scales by the last position in a batch.
    "phimoe": {
        "num_hidden_layers": 2,
        "num_local_experts": 2,
        "rope_parameters": {
            "rope_type": "longrope",
            "original_max_position_embeddings": 1024,
            "short_factor": [1.0] * 32,
            "long_factor": [1.0] * 32,
            "short_mscale": 1.0,
            "long_mscale": 1.5,
        },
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
    # Three layers that attend only within a span of tokens, to one with full attention.
    "llama4_text": {
        "num_hidden_layers": 4,
        "head_dim": 64,
        "attention_chunk_size": 768,
        "intermediate_size_mlp": 256,
        "interleave_moe_layer_step": 5,
        "moe_layers": [],
        "num_local_experts": 2,
    },
    # Three layers of Mamba-2 to one of full attention.
    "granitemoehybrid": {
        "num_hidden_layers": 4,
        "layer_types": ["mamba", "mamba", "mamba", "attention"],
        "position_embedding_type": "rope",
        "num_local_experts": 0,
        "num_experts_per_tok": 0,
        "shared_intermediate_size": 256,
        "mamba_n_heads": 8,
        "mamba_d_head": 64,
        "mamba_d_state": 64,
        "mamba_chunk_size": 128,
    },
    # Three layers of Mamba-1 to one of full attention.
    "jamba": {
        "num_hidden_layers": 4,
        "attn_layer_period": 4,
        "attn_layer_offset": 3,
        "num_experts": 1,
        "num_experts_per_tok": 1,
        "use_mamba_kernels": False,
    },
    # Three layers of short convolutions to one of full attention.
    "lfm2": {
        "num_hidden_layers": 4,
        "conv_dim": 256,
        "tie_word_embeddings": True,
        "block_dim": 256,
        "block_ff_dim": 256,
        "layer_types": ["conv", "conv", "full_attention", "conv"],
    },
    # Latent attention to the 32 earlier tokens that an indexer chooses.
    "deepseek_v32": {
        "num_hidden_layers": 2,
        "num_key_value_heads": 4,
        "first_k_dense_replace": 2,
        "q_lora_rank": 64,
        "index_topk": 32,
        "index_n_heads": 8,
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


def config_of(model_type: str, **changes) -> transformers.PretrainedConfig:
    return transformers.AutoConfig.for_model(model_type, **_COMMON | _MODELS[model_type] | changes)


def build(model_type: str, seed: int = 0, **changes) -> transformers.PreTrainedModel:
    torch.manual_seed(seed)
    model = transformers.AutoModelForCausalLM.from_config(config_of(model_type, **changes)).eval()
    for name, parameter in model.named_parameters():
        if name.endswith("A_log"):  # Or linear attention would forget a prompt within a few tokens.
            parameter.data.fill_(-6)
    return model


def save(model: transformers.PreTrainedModel, folder: Path) -> Path:
    model.save_pretrained(folder)
    return _save_words(model.config.vocab_size, folder)


def _save_words(count: int, folder: Path) -> Path:
    words = tokenizers.models.WordLevel({f"w{n}": n for n in range(count)}, unk_token="w0")
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizers.Tokenizer(words)).save_pretrained(folder)
    return folder


def save_mimo(folder: Path) -> Path:
    """MiMo-V2 without experts. Its configuration counts one KV head, and its windowed layers have two."""
    torch.manual_seed(0)
    windowed = [0, 1, 1, 0]
    config = _COMMON | {
        "architectures": ["MiMoV2FlashForCausalLM"],
        "model_type": "mimo_v2_flash",
        "dtype": "float32",
        "num_hidden_layers": len(windowed),
        "hybrid_layer_pattern": windowed,
        "moe_layer_freq": [0] * len(windowed),
        "layernorm_epsilon": 1e-5,
        "num_key_value_heads": 1,
        "swa_num_key_value_heads": 2,
        "swa_num_attention_heads": 4,
        **dict.fromkeys(["sliding_window", "sliding_window_size"], 128),
        **dict.fromkeys(["head_dim", "v_head_dim", "swa_head_dim", "swa_v_head_dim"], 64),
    }
    shapes = {"model.embed_tokens": (VOCABULARY, 256), "lm_head": (VOCABULARY, 256), "model.norm": (256,)}
    for n, has_window in enumerate(windowed):
        layer = dict.fromkeys(["input_layernorm", "post_attention_layernorm"], (256,))
        layer |= {f"self_attn.{x}_proj": (128 if has_window else 64, 256) for x in "kv"}
        layer |= {f"self_attn.{x}_proj": (256, 256) for x in "qo"}
        layer |= {f"mlp.{x}_proj": (256, 256) for x in ("gate", "up", "down")}
        shapes |= {f"model.layers.{n}.{name}": shape for name, shape in layer.items()}
    return _save_random(config, shapes, folder)


def save_bailing(folder: Path) -> Path:
    """Ling 2.5 with only its layers of lightning attention, which is MiniMax's. transformers lacks it."""
    torch.manual_seed(0)
    config = config_of("llama", architectures=["BailingMoeV2_5ForCausalLM"], num_attention_heads=8).to_dict()
    config |= {"layer_group_size": 4, "num_experts": 1, "use_bias": False, "use_qkv_bias": False}
    shapes = {"model.word_embeddings": (VOCABULARY, 256), "lm_head": (VOCABULARY, 256), "model.norm": (256,)}
    for n in range(config["num_hidden_layers"]):
        layer = dict.fromkeys(["input_layernorm", "post_attention_layernorm", "attention.g_norm"], (256,))
        layer |= dict.fromkeys(["attention.g_proj", "attention.dense"], (256, 256))
        layer |= {"attention.query_key_value": (3 * 256, 256)}
        layer |= {f"mlp.{x}_proj": (256, 256) for x in ("gate", "up", "down")}
        shapes |= {f"model.layers.{n}.{name}": shape for name, shape in layer.items()}
    return _save_random(config, shapes, folder)


def save_deepseek_v4(folder: Path) -> Path:
    """A window in every layer. One also has every 4 tokens compressed and an indexer, and one every 128."""
    config = {
        "architectures": ["DeepseekV4ForCausalLM"],
        "model_type": "deepseek_v4",
        "num_hidden_layers": 3,
        "compress_ratios": [0, 4, 128],
        "index_topk": 512,  # The kernel takes no other number. So the indexer matters after 2,048 tokens.
        **{"num_attention_heads": 16, "num_key_value_heads": 1, "head_dim": 512, "sliding_window": 128},
        **{"q_lora_rank": 128, "o_lora_rank": 128, "o_groups": 2},
        **{"compress_rope_theta": 160000, "rope_theta": 10000},
        **{"hc_mult": 4, "hc_sinkhorn_iters": 2, "hc_eps": 1e-6},
        **{"n_routed_experts": 256, "n_shared_experts": 1, "num_experts_per_tok": 6, "num_hash_layers": 3},
        **{"moe_intermediate_size": 32, "norm_topk_prob": True, "swiglu_limit": 10.0},
    }
    return _save_without_weights(config, folder)


def save_deepseek_v41(folder: Path) -> Path:
    """A window in every layer. The second compresses pairs of tokens, and the third reads its caches."""
    config = json.loads((save_deepseek_v4(folder) / "config.json").read_text()) | {
        "architectures": ["DeepseekV41ForCausalLM"],
        "model_type": "deepseek_v41",
        "num_hidden_layers": 4,
        "compress_ratios": [0, 2, 2, 1],
        "kv_source_layer_ids": [1, 3],
        "index_source_layer_ids": [1, 2, 3],
        **{"num_attention_heads": 2, "index_topk": 32, "index_n_heads": 4},
    }
    (folder / "config.json").write_text(json.dumps(config))
    return folder


def save_mistral_large_4(folder: Path) -> Path:
    """Sparse latent attention. The second layer has no RoPE, and the third reads the first one's cache."""
    config = {
        "architectures": ["MistralLarge4ForCausalLM"],
        "model_type": "deepseek_v3",
        "num_hidden_layers": 3,
        "nope_layer_flags": [False, True, False],
        "kv_source_layers": [0, 1, 0],
        "index_topk": 32,
        "index_sharing": ["full", "full", "shared"],
        **{"indexer_nope_layer_flags": [True] * 3, "indexer_norm_eps": 1e-6, "indexer_ssmax_scaling": False},
        **{"num_key_value_heads": 4, "q_lora_rank": None, "first_k_dense_replace": 3},
    }
    return _save_without_weights(config, folder)


def save_minimax_m3(folder: Path) -> Path:
    """Attention to the three blocks that an indexer chooses."""
    sparse = {
        "attention_freq": [1, 1],
        "num_index_heads": 2,
        "index_dim": 128,
        "topk_blocks": 3,
        "block_size": 128,
    }
    text = _COMMON | {
        "num_hidden_layers": 2,
        "moe_layer_freq": [0, 0],
        "dense_intermediate_size": 256,
        "sparse_attention_config": {f"sparse_{name}": value for name, value in sparse.items()},
    }
    config = {
        "architectures": ["MiniMaxM3SparseForCausalLM"],
        "model_type": "minimax_m3_vl",
        "text_config": text,
    }
    return _save_without_weights(config, folder)


def save_qwen4(folder: Path) -> Path:
    """Linear attention, a convolution over n-grams, and attention to 16 chosen groups of four tokens."""
    config = _MODELS["qwen3_next"] | {
        "architectures": ["Qwen4ExpForCausalLM"],
        "model_type": "qwen4_exp_text",
        "num_hidden_layers": 2,
        "layer_types": ["linear_attention", "indexed_attention"],
        **{"ple_layer_ids": [1], "hc_count": 2, "hc_lowrank": 30, "output_gate_type": "sigmoid"},
        **{"indexer_n_heads": 4, "indexer_kv_heads": 1, "indexer_head_dim": 64},
        **{"indexer_budget": 64, "indexer_compress_ratio": 4},
    }
    return _save_without_weights(config, folder)


def _save_without_weights(config: dict, folder: Path) -> Path:
    """For missing_kernels.py, which draws them."""
    usual = {"dtype": "bfloat16", "hidden_act": "silu", "rms_norm_eps": 1e-6, "qk_rope_head_dim": 64}
    usual |= {"index_n_heads": 64, "index_head_dim": 128}
    usual |= {"rope_parameters": {"rope_type": "default", "rope_theta": 10000}}
    folder.mkdir()
    (folder / "config.json").write_text(json.dumps(_COMMON | usual | config))
    return _save_words(VOCABULARY, folder)


def save_eagle(folder: Path) -> Path:
    """A draft for the model "llama", which reads that model's hidden state and the next token."""
    torch.manual_seed(2)
    config = config_of("llama", architectures=["LlamaForCausalLM"], num_hidden_layers=1).to_dict()
    shapes = {"fc": (256, 2 * 256), "layers.0.post_attention_layernorm": (256,)}
    shapes |= {f"layers.0.self_attn.{x}_proj": (128 if x in "kv" else 256, 256) for x in "qkvo"}
    shapes |= {f"layers.0.mlp.{x}_proj": (256, 256) for x in ("gate", "up", "down")}
    return _save_random(config, shapes, folder)


def _save_random(config: dict, shapes: dict[str, tuple[int, ...]], folder: Path) -> Path:
    weights = {f"{n}.weight": torch.randn(s) / 10 if len(s) > 1 else torch.ones(s) for n, s in shapes.items()}
    folder.mkdir()
    (folder / "config.json").write_text(json.dumps(config))
    safetensors.torch.save_file(weights, folder / "model.safetensors", {"format": "pt"})
    return _save_words(VOCABULARY, folder)


def save_llava(folder: Path) -> Path:
    """A Llama that sees. An image is 576 tokens, and the word wN is token N."""
    torch.manual_seed(0)
    vision = transformers.CLIPVisionConfig(
        hidden_size=128,
        intermediate_size=128,
        num_hidden_layers=2,
        num_attention_heads=2,
        image_size=336,
        patch_size=14,
    )
    config = transformers.LlavaConfig(
        vision_config=vision,
        text_config=config_of("llama", architectures=["LlamaForCausalLM"]),
        image_token_index=VOCABULARY - 1,
        vision_feature_layer=-1,
        tie_word_embeddings=False,
    )
    transformers.LlavaForConditionalGeneration(config).save_pretrained(folder)
    # transformers 5 has flattened the names of CLIP's weights, and vLLM wants the old ones.
    weights = safetensors.torch.load_file(file := folder / "model.safetensors")
    weights = {
        k.replace("vision_tower.", "vision_tower.vision_model."): v.clone() for k, v in weights.items()
    }
    safetensors.torch.save_file(weights, file, {"format": "pt"})

    vocabulary = {f"w{n}": n for n in range(VOCABULARY - 1)} | {"<image>": VOCABULARY - 1}
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, unk_token="w0"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    transformers.LlavaProcessor(
        transformers.CLIPImageProcessor(size={"shortest_edge": 336}, crop_size={"height": 336, "width": 336}),
        transformers.PreTrainedTokenizerFast(
            tokenizer_object=words, pad_token="w0", additional_special_tokens=["<image>"]
        ),
        patch_size=14,
        vision_feature_select_strategy="default",
        num_additional_image_tokens=1,
        chat_template="{% for m in messages %}{% for c in m['content'] %}"
        "{% if c['type'] == 'image' %}<image> {% else %}{{ c['text'] }} {% endif %}{% endfor %}{% endfor %}",
    ).save_pretrained(folder)
    return folder


def save_adapter(folder: Path, seed: int) -> Path:
    """A LoRA adapter for the model "llama"."""
    torch.manual_seed(seed)
    widths, weights = {"q_proj": 256, "k_proj": 128, "v_proj": 128}, {}
    for layer in range(_MODELS["llama"]["num_hidden_layers"]):
        for name, width in widths.items():
            at = f"base_model.model.model.layers.{layer}.self_attn.{name}"
            weights[f"{at}.lora_A.weight"] = torch.randn(8, 256) / 10
            weights[f"{at}.lora_B.weight"] = torch.randn(width, 8) / 10
    folder.mkdir(exist_ok=True)
    # A server may have the old file mapped.
    (folder / "adapter_model.safetensors").unlink(missing_ok=True)
    safetensors.torch.save_file(weights, folder / "adapter_model.safetensors")
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": list(widths), "bias": "none"}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    return folder
