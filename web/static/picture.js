// Draws one square for each seat, seen from above.

const canvasSize = 900;
const maxPointSize = 12;
// An unlit band stays visible against the black background.
const minimumBrightness = 14;

export class Picture {
  /**
   * @param {HTMLCanvasElement} canvas
   * @param {Float32Array} positions x and y of each seat, in metres
   * @param {number[]} bounds min_x, min_y, max_x, max_y
   */
  constructor(canvas, positions, [minX, minY, maxX, maxY]) {
    this.seatCount = positions.length / 2;
    const scale = canvasSize / Math.max(maxX - minX, maxY - minY, 1);
    const spacing = Math.sqrt(((maxX - minX) * (maxY - minY)) / this.seatCount) * scale;
    this.pointSize = Math.min(maxPointSize, Math.max(1, Math.round(spacing * 0.7)));
    canvas.width = Math.ceil((maxX - minX) * scale) + this.pointSize + 1;
    canvas.height = Math.ceil((maxY - minY) * scale) + this.pointSize + 1;
    this.context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    this.image = this.context.createImageData(canvas.width, canvas.height);
    this.offsets = Uint32Array.from({ length: this.seatCount }, (_, seat) => {
      const column = Math.round(Math.max(0, positions[2 * seat] - minX) * scale);
      const row = Math.round(Math.max(0, maxY - positions[2 * seat + 1]) * scale);
      return row * canvas.width + column;
    });
  }

  /** @param {Uint8Array} rgb three bytes for each seat */
  drawFrame(rgb) {
    const pixels = new Uint32Array(this.image.data.buffer);
    const { pointSize, offsets, image } = this;
    for (let seat = 0; seat < offsets.length; seat++) {
      const red = Math.max(rgb[3 * seat], minimumBrightness);
      const green = Math.max(rgb[3 * seat + 1], minimumBrightness);
      const blue = Math.max(rgb[3 * seat + 2], minimumBrightness);
      const pixel = 0xff000000 | (blue << 16) | (green << 8) | red;
      for (let row = 0; row < pointSize; row++) {
        const start = offsets[seat] + row * image.width;
        for (let column = 0; column < pointSize; column++) pixels[start + column] = pixel;
      }
    }
    this.context.putImageData(image, 0, 0);
  }
}
